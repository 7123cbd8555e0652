# The holder of a range turn deadlocked with a writer that waited for that turn

**Found by** an independent tester (a model) of the load control. It was a regression of [delaying writers](bug-range-turns-refuse-inserts.md).

**How it showed.** Writers updated a record and its index entry, and a scanner read the index and then the records. Its read, and the writers, stalled for 2 s, until the turn's timeout.
The test failed with `"1.779s" is not less than "100ms"` for a read, `"1.78s"` for a prewrite and `"1.731s"` for a transitive wait.

**Cause.** The prewrite of the index entry waited for the turn, while its transaction locked the record on another shard. Only locks inside the turn's ranges got a writer admitted.

**Fix.** The holder announces its start timestamp to the shards of the turn; for an inferred turn, every transaction that scans its ranges counts. In each sweep, the turn's leader probes the other participants of
the waiting prewrites. A shard on which the holder waits for such a lock has the prewrite admitted, and forwards the probe for other waiters. The longest write of the tester's load fell from 2.14 s to 0.38 s.

**Cost.** One message per shard of a turn, and one per participant shard every 10 ms while a cross-shard prewrite waits. The admitted write makes the holder's attempt conflict, so the tester's scanner still
commits rarely: 6 times in 45 s both before and after the fix.

**Limits.** The timeout still ends a cycle through over four other commits, through two turns, or through a validation on a shard where its transaction writes nothing. It also does if the announcement is lost,
or if the holder of an inferred turn waits before its scan.

**Rejected.** Admitting a writer for which any transaction waits. Writers that share a counter would then always pass the turn.

**Test.** `TestRangeTurnAdmitsAWriterThatBlocksItsHolder`. It does not cover inferred turns.
