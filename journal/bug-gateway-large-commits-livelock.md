# Concurrent large commits on one gRPC channel livelocked, or ended with `Internal`

**Found by** an independent tester (a model) of the gateway, with 64 callers that each committed 9 MiB.

**Symptom.** At most 5 commits succeeded in 40 s. With 32 callers, some calls ended with a stream reset instead of a status.

**Cause.** A body was charged as it arrived, so interleaved streams filled the budget and none completed. A stream that waited for memory
filled the connection's flow-control window. The other streams then counted as stalled, and their abort also expired the write deadline.

**Fix.** A call reserves its declared size before it reads its body, in order of arrival. The connection's window exceeds what all waiting streams
can hold, and an aborted upload gets `unavailable`. The 64 commits take 7 s.

**Cost.** A stream's window is 256 KiB instead of 1 MiB, which limits one upload to that much per round trip. A call waits up to 5 s per budget instead of 1 s.
A body above 4 KiB without a declared size reserves 24 MiB until it ends. `net/http` documents connection windows only below 4 MiB, but accepts this one.
An aborted *response* is still a stream reset, since its status cannot pass the unsent data.

**Limit.** A commit that waits for memory until its snapshot expires gets `aborted`. Under the race detector on a busy machine, with 2.5 s per commit and 40 callers, 10 of the first 14 did.
That is the documented result for a snapshot above 10 s, and neither a hang nor a livelock: each wait ends within 5 s, the abort is definite, and the test below reruns such commits until all 40 have succeeded.
A gateway cannot pin that snapshot while it waits, because the start timestamp is in the body that it has no memory to read.

It was measured again on a real node with `--memory-limit 256MiB` and one CPU. 40 callers each committed 9 MB as JSON, and repeated a call after `unavailable`. One run each:

| | seconds | committed | aborted | youngest aborted transaction | callers without a commit |
| --- | --- | --- | --- | --- | --- |
| idle CPU | 40 | 98 | 37 | 10.9 s | 8 |
| beside 5 busy processes | 73 | 15 | 52 | 14.9 s | 28 |

No first `Commit` was aborted: each abort answered the repetition of a call that had been refused as overloaded. A pin during the wait would therefore not help, and one between calls would let callers hold back the safe point.
Commits continued in every 10 s while callers began transactions, and the stored markers were exactly those of the committed ones. No promise is broken, but an overloaded gateway is not fair, and spends capacity on expired repetitions.

**Tests.** `TestConcurrentLargeCommitsOnOneConnectionFinish` and `TestStalledUploadGetsUnavailable` in `internal/gateway`.
