# `recover` retired the only good copy of a shard, and reported no loss

**Found by** an independent tester (a model) of `recover`.

**How it showed.** The only current survivor had damaged tables, which `status` reported. The command retired the node with intact ones, and 21 to 26 of 30 sampled keys stayed unreadable.

**Cause.** The verdict read only the logs.

**Fix.** A shard also needs a voter that reports no damage and can catch up from the source's log. Otherwise the command refuses before the freeze. The map does not
record such a shard as lossy, so after `--close-lossy-shards` and a repair, the next run needs no flag. An accepted loss of it has no lower bound in time.

**Tests.** `TestDamagedShardKeepsNoOtherClosedAfterRecover` had required that the first run continues, and now requires the refusal.
`TestReadableCopyIsUndamagedAndNeedsNoSnapshot` checks the planner.

**Cost.** Two survivors that are damaged in different ranges, and cannot elect a leader, need one run with `--close-lossy-shards` before they combine their copies.
Damage that no read or scrub has found yet stays unknown.
