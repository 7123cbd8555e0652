# A failed commit kept its locks on available shards

**Found by** the developers, as [a cost of a fix](bug-wire-client-splits-outcome.md).

**How it showed.** With 2 of 5 nodes stopped, a commit whose primary key was on an unavailable shard failed. A read of its other key, on an available shard, still waited 20 s later.

**Cause.** All prewrites went out in parallel, and a secondary follows only the primary's decision. It cannot check a coordinator's promise to send no `Commit`, so a live coordinator may not roll it back either.

**Fix.** No secondary is prewritten before the primary's shard has answered in this commit. A commit locks the primary alone first. Two kinds send an `InspectLock` instead, which a majority confirms, and then prewrite in parallel:
one above 64 KiB, to keep [its own order](bug-buffered-upload-expires-locks.md), and one that has waited for a contended key. The order of prewrites is no safety rule.
The first fix, which locked the primary first only while the router suspected its leader, is deleted.

**Failed attempt.** With the primary first in commits that hold contended keys too, `TestTransactionsOfSeveralContendedKeysKeepUpWithSlowSyncs` failed 12 and 16 calls: the keys waited for one more sync.
A probe in every commit passed that test, but adds a request to each. Its throughput was 10,380 and 12,048 txn/s, against 9,847 and 13,113 for the chosen design and 12,090 and 13,458 without a fix.

**Cost.** Two more round trips in each commit of several shards, and for most one more sync. Three alternating runs of `benchmarks/measure.sh jobqueue --duration 8s` on 3 + 1 CPUs of a busy machine:

| | before | after |
| --- | --- | --- |
| txn/s | 11,552, 12,217, 10,656 | 11,984, 11,848, 10,084 |
| p50 in ms | 18.7, 17.4, 20.5 | 18.9, 19.1, 22.3 |
| p50 with `--workers 1` | 1.5, 1.4, 2.0 | 2.2, 2.1, 2.5 |

**What no fix can cover.** Take two runs in which the primary's shard fails after all prewrites. In one it has applied `Commit`, in the other not, and the coordinator gets no answer.
The secondary has received the same messages in both, so removing its lock would split the first transaction. A commit that is in progress when the outage begins therefore keeps its locks, as P5 allows.
So does one that a node of the previous release runs as a delegate.

**Tests.** `TestCommitThatIsFirstToMeetAnOutageLeavesNoLock` was the expected failure, and now also has a large commit. `prewrite_order_test.go` has the order of requests, and `TestRoundTrips` the cost.
About 30 scripted tests of the coordinator now answer the primary's prewrite first. `TestFailedCommitKeepsItsLocksUntilThePrimaryAnswers` needs a large value to lock its secondary.
