# The gateway ended a transfer after 60 s although it advanced

**Found by** an independent tester (a model) of the clients and the gateway.

**How it showed.** A `Read` of 9 MiB at 1 Mbit/s ended with "unexpected EOF" after about 10.5 MB of JSON, on every repetition.

**Cause.** Each direction of a call had one absolute deadline.

**Fix.** Each 32 KiB renews the deadline, of requests too. The abort of a stalled transfer is final, so that a concurrent renewal
cannot undo it.

That was not enough for a slow reader behind a fast link, as a second independent tester (a model) showed at 12 kB/s: the kernel buffers 4 MiB, and wakes
the writer only when a third of that has left. On Linux, each accepted socket now holds at most 64 KiB of unsent data.

**Tests.** `TestAcceptedConnectionBuffersLittleForASlowReader` (4,157,952 bytes before), and `TestTransferLastsWhileItAdvances`. Before the fix, 983,040 of 4,194,304 bytes arrived, and the large request got an error.
