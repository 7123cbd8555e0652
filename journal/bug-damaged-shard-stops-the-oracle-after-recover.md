# One damaged shard stopped all others after `recover`

**Found by** an independent tester (a model) of `recover`.

**How it showed.** The command said that the other shards serve, but no client got a timestamp, and a rerun changed nothing.

**Cause.** After a recovery, the oracle serves no application until every shard has said whether a restore is unfinished. It also waited for the shards that the run had left out.
The existing test only pinged a shard, which needs no timestamp.

**Fix.** The run names those shards to the metadata leader, and waits until the check is committed without them. Any shard that has lost no entry shows an unfinished load, and
the recovery that reopens the others repeats the check.

**Test.** `TestDamagedShardKeepsNoOtherClosedAfterRecover` now requests a timestamp, and gets none without the fix.

**Cost.** One more request. A metadata leader of the previous release refuses it, which leaves the earlier behaviour.
