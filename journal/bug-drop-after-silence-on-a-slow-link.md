# The drop after a short silence collapses a slow link

**Found by** an independent reviewer (a model) of [the drop after 300 ms of silence](bug-lagging-follower-elects-a-fork.md), whose regression it is.

**How it shows.** Four clients write large values to three nodes with limited egress. Throughput fell to a third at 2 Mbit/s, and to almost nothing at 1 Mbit/s.

**Cause.** A heartbeat waits behind a fragment of 48 KiB, so the transfer of almost every append was a silence. The follower dropped it and rejected those in flight, and the leader sent all again.

**Fix.** A drop suspends the short filter until 5 s have passed without a short silence. The suspension outlasts the term, because a full link also causes elections. The rule of 2 s is unchanged.

**Limit.** During a suspension, which lasts as long as the silences recur, a lagging follower accepts the fork of a restored leader after a silence of under 2 s, as it did before the short filter existed.

**Cost.** The first drop of each follower remains. Runs of about 30 s on a busy machine, with the first two rows measured by the finder:

| version | 2 Mbit/s, 200 kB values: kB/s | 1 Mbit/s, 50 kB values: commits |
| --- | --- | --- |
| no short filter | 110-115 | 21-28 |
| no suspension | 34-48 | 0-4 |
| **5 s, across terms** (5 runs) | 66-90 | 11-17 |
| rejected: 2 s, reset by a new term (2 runs) | 69-71 | 0 |
| rejected: 2 s, across terms (4 runs) | 44-95 | 12-20 |
| rejected: 10 s, across terms, which is unprotected for longer (4 runs) | 84-100 | 8-18 |
| rejected: 2 s, also at the start of each term, which leaves every new leader unprotected (6 and 2 runs) | 87-110 | 16-23 |
| rejected: that, and no drop of an append over 16 KiB, which accepts every large fork (2 runs) | 111 | 21 |

The finder's script requires 80 kB/s, and passed 4 of those 5 runs. Keeping the append until the leader has answered a response would need no second transfer, but needs a change of the protocol.

**Tests.** `TestRecurringShortSilencesCauseOneDrop` failed before. The script of the fork still passes 6 of 6 trials, and 6 of 6 with the read.
