# Small gateway calls behind one lock made the gateway refuse all other calls

**Found by** a code reviewer (a model), and reproduced on a node with `--memory-limit 256MiB`.

**Symptom.** While 2,000 callers repeated a `Read`, `Scan`, `Commit` or `Begin` with `waitForTurn` of one key that a prepared transaction had locked, calls for other keys got `unavailable`.
So did the `Abort` that would have released the lock. With the fix, a read of another key took 1 ms and the `Abort` 39 ms.

**Cause.** [The gate](bug-gateway-reads-for-a-dead-shard.md) covered only the budget for decoded requests and responses. A small call needs none of that, but keeps its 16 KiB of the budget for calls while it waits.

**Fix.** The gate also counts calls. Beyond half of that budget, such a call takes the same check as a large one, and gets `unavailable` instead of waiting for a lasting lock or an unavailable shard.

**Cost.** Beyond 512 such calls in flight at the lowest limit, and 4,096 from 2 GiB, a further `Read`, `Commit` or `Begin` with a turn takes one more round trip to its shards.

Other calls of `Begin`, `GetOutcome` and `Abort` wait for no lock, and were [gated later](bug-small-gateway-calls-for-an-unavailable-group.md).

**Test.** `TestSmallCallsBehindALockLeaveRoomForOtherCalls` failed for all four methods with `the gateway is overloaded: its calls in flight use their share of --memory-limit`.
