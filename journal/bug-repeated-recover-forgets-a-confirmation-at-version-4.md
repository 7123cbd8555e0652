# At cluster version 4, a repeated `recover` forgot the confirmation of an interrupted one

**Found by** the author (a model) of [the fix for version 5](bug-takeover-reopens-a-refuted-shard.md), as its limit.

**How it showed.** The operator confirmed a node on an old copy, and interrupted the command before its audit. The repeated command proved a loss of shard 1, but did not report shard 6 of the same nodes.

**Cause.** A map of version 4 cannot list the shards that are lossless only by a confirmation, and their replicas had become trusted.

**Fix.** If a run at version 4 finds an unfinished recovery, and its audit proves a loss that no plan expected, it treats all shards as suspect.
A run that keeps shards closed stores the proven ones in the existing `lossy_shards`, so that the next run expects that proof and closes nothing more. No field is new.

**Cost.** In that case, intact shards stay closed until `--accept-data-loss`, and are reported as possibly lossy. A metadata leader of the previous release ignores the stored list,
so a repeated run then suspects all shards even without an interruption.

**Test.** `TestProvenLossRefutesTheConfirmationOfAnInterruptedRunAtVersion4` reported only shard 1 before. `TestProvenLossRefutesTheConfirmationForAllShards` now runs at both versions.
