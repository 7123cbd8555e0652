# The rerun of a claim skipped the job of its failed attempt

- Found by an independent tester (a model) of the clients. After one conflict on an application key, a queue's only worker leased the second job, or got `ErrEmpty`.
- Cause 1: `abortAlone` reports the conflict once it has sent the `Abort`. A secondary releases its locks on arrival, but the primary's shard only after replication, and a `SkipLocked` scan skipped the entry meanwhile.
- Cause 2: a gateway `Commit` does not know the reservations of earlier calls. If it failed before it locked the entry, the reservation stayed for 500 ms.
- Fix: the scan waits for a lock whose abort is already proposed (`findAbortingLock`). It skips a lock whose `Abort` is proposed after the scan's arrival, so that a series of aborts does not starve it. An aborted resumed commit releases the reservations on the keys that it read or deleted.
- Rejected by reasoning: reporting the conflict after the abort's response, which waits for an unavailable primary. Ignoring the lock, since a change of leader can discard the abort of an expired transaction, which may then commit.
- Cost: such a scan waits for one replication round of its own shard. An aborted gateway commit sends further messages, without responses, to the shards that it read. Throughput was not measured.
- Limits: the abort must reach the leader before the scan. A lost message, or a rerun that overtakes it on another connection, still makes the scan skip the entry; neither was observed. The gateway's `Abort` names no keys, and leaves reservations to their timeout.
- Tests: the shard script `scans_during_aborts` and `TestAbortedResumedCommitReleasesTheReservationsOfEarlierCalls`. Both failed before the fix.

Wrong results in 300 reruns, on three server processes and a loaded machine, one run each:

| caller | before | after |
| --- | --- | --- |
| `Update` | 34 | 0 |
| loop around `Begin` | 31 | 0 |
| `Update` with an application key as the primary | 27 | 0 |
| the same beside a busy client, to cause delegation | 0 | 0 |
| that with a loop around `Begin` | 0 | 0 |
| gateway | 71 | 0 |

A delegate waits for the primary's response to its `Abort`, so cause 1 does not apply to it in this form.
