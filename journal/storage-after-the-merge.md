# The shard and its storage after the merge

**Question.** Replicas of 6de2e5db and of the merge apply one log during a rolling upgrade. The merge commits in one phase without a lock, and has a new cleanup and new commands. Do they reach the same state?

**Method.** Instrumented copies of both builds recorded the entries that each replica applied, in 200 seeds of their simulators. The merge was held at cluster version 5, and also ran `primakv demo`.
Both builds replayed each log, with a checkpoint every 50 or more entries and a reopening after every third. They hashed the keys at three timestamps, the outcomes, the locks and watermarks, and all bytes of each checkpoint.

| leaders | logs | commands | logs with a different hash |
| --- | --- | --- | --- |
| 6de2e5db | 2,594 | 265,000 | 0 |
| the merge | 2,599 | 480,000 | 0 |

The logs had no registered read, and the replay no damaged table or memory pressure.

**Review.** Each line that the release had added to these packages was looked up in the merge, and splits and expiry were read against those fixes. No line was lost without a replacement, but:

| finding | fix |
| --- | --- |
| Three checks located a primary record by the current layout. | [Fixed](bug-split-forgets-a-lost-outcome.md). |
| Rotations and the skip scan bypassed the rules of empty pages. | [Fixed](empty-scans.md#rotations-and-many-workers-on-one-queue). |
| An expiry on a deletion or an add, and an import to a serving shard, entered the log at version 5. A released replica stops at such an entry. No client of this project sends either. | The leader refuses them. `TestLeaderLogsNothingOfVersion6BeforeTheFinalization` covers it. |
| The child of a split could serve before its node's next report set its cluster version, and would then refuse expiries. Found by reading, and not reproduced. | Its first import logs the version. |
| Leaders no longer reported lock waits, without which [a released client stalls](bug-lock-waiters-fill-the-window.md). | They do below version 6, with the release's tests. |
| Two limits for the locks of followers, and two reports of an unresolved lock, applied at once. | The release's remain. |
