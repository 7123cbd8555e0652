# A second attempt of Update could read before its snapshot

**Found by** [the history checker](recovery-verification.md).

**How it showed.** The rerun after a conflict got a value that a concurrent commit had replaced before its start timestamp. It could not commit that read, and ran again.

**Cause.** The first holder of spans [read early](early-reads.md), like a first attempt, to save its queue a round trip.

**Fix.** Only a first attempt reads early, as in 4a1791b. The leaders still serve the early read of a holder, for clients of c4ec086.

**Not chosen.** An early read that is accepted only if it holds at the start timestamp. Its leader reads before that timestamp exists, so it would nearly always be repeated (reasoned).

**Test.** `TestSecondAttemptReadsItsSnapshot` failed before. The checkers of the fault runner and of the black-box tests exempt only a first attempt.

**Cost.** Each handover of a contended key includes the request for a timestamp: 10 messages instead of 6. In the simulator, one key commits 270 times per second. Its two scripts required 400, and now require 240,
which is the same share of the limit. These are the commits per second of `benchmarks/hotkey`, in three alternating runs of 3 s on 4 CPUs of a busy host:

| workload | before | after |
| --- | --- | --- |
| `go:1/1:64` | 824, 958, 927 | 764, 762, 895 |
| `go:1/1:2` | 711, 1,153, 1,067 | 998, 505, 928 |
| `go:1/1:64`, `-round-trip 2ms` | 93, 60, 96 | 65, 59, 63 |
| `go:1/1:2`, `-round-trip 2ms` | 85, 53, 86 | 65, 66, 65 |
