# The restart marker forgot that a disk was stale

**Found by** a reviewer (a model), by reading, and by the election model. Tests then showed each of four cases.

**How it showed.** Beside a second lost disk, a replica on an old copy voted as if it had merely restarted. The group then resumed without acknowledged writes, or elected a second leader of one term.

| the evidence was lost when | fix |
| --- | --- |
| the replica discarded a fork, which lowered the marker without a check | `discardEntriesAfter` uses `recordWrite`, like every other write that shortens a log. |
| its unsynced log had passed the marker, and the sync of an earlier entry set the marker to that entry | An untrusted replica only raises the marker. |
| delayed appends returned its entries and its term, but not its vote | A start behind the marker raises the marker to the end of the generation, as a truncated log does. |
| the copy had all entries, and lacked only a vote | The marker also holds the term, and whether the replica has voted in it. |

**Cause.** Staleness was recomputed from two positions that both move. It is now decided at the start, and ends only with the replica's trust. That is also when the fault model ends a loss,
so no group waits after one loss at a time (`TestModelWithMarkers`).

**Wrong guesses.** The earlier entry expected that the term in the marker would fix the model's trace. In that trace the replica has regained the term, so it needed the third fix.
Nor does the term need a new format: it uses 8 bytes of a slot's padding, which an earlier release neither reads nor clears.
That such a value can only lag was [another wrong guess](bug-ballot-outlasts-a-rollback.md).

**Cost.** Two copies that lack only a vote now wait for `recover` too.

**Tests**, which failed before: `TestDiscardedForkKeepsTheEvidenceOfAStaleDisk`, `TestPartialCatchUpKeepsTheEvidenceOfAStaleDisk`, `TestStaleDiskCountsUntilItsReplicaIsTrusted` and `TestCopyWithoutAVoteIsStale`.
`TestModelWithOverlappingStaleDisksAndTwoCampaigns` had been an expected failure. It now also searches the copies that lack only a vote, and passes in 1,413,723 states.
