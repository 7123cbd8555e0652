# A log from before the previous recovery proved the next one lossless

**Found by** an independent tester (a model) of `recover`.

**How it showed.** A recovery changed the voters {1, 3} to {1, 2, 3} while node 3 was cut off from its peers. Nodes 1 and 2 acknowledged 20 writes and were lost.
The next recovery succeeded on node 3 without them.

**Cause.** The proof assumes that a change of the voters needs a majority of the previous ones. A recovery forces it, so node 3 was in every majority of a configuration that had ended.

**Fix.** If the source has not reached the last generation that may have served, the source of that generation must be intact, which shows that it has never started it.
A map of cluster version 5 names that source until the recovery ends. Otherwise every node of the placement must be intact.

A generation has not served if a current directory has yet to start it, since no shard reopens before all survivors have.
`PendingRecovery` cannot show that: an isolated node keeps it after the end of the run.

**Failed attempt.** The first version always required the whole placement. Simulator seed 87 then refused a rerun: the source had crashed between storing the map and its
first entries, and a node of the placement had no replica yet.

**Tests.** `TestRecoverCountsNoLogOfAnEarlierGeneration` got no error before the fix. `TestGenerationThatASurvivorHasNotStartedNeedsNoLog` and
`TestGenerationThatItsSourceHasNotStartedNeedsNoOtherLog` cover the reruns.

**Cost.** One field of cluster version 5. At version 4, the false refusal of that seed remains.
