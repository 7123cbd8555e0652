# Small gateway calls for an unavailable group made the gateway refuse other calls

**Found by** a developer (a model) who read [the previous fix](bug-small-gateway-calls-behind-a-lock.md), and reproduced on five processes with `--memory-limit 256MiB`, three of them killed.

**Symptom.** 2,000 callers repeated `GetOutcome` or `Abort` for a leaderless shard, or `Begin` or a `Read` without `txn` while the metadata group had no leader.
Of 50 calls of `Abort` for an available shard, 39 or 40 failed, the first with `the gateway is overloaded`.

**Cause.** These calls did not pass the gate, and each kept its 16 KiB of the budget for calls for 5 s.

**Fix.** They pass the gate. `GetOutcome` and `Abort` need the primary's shard, and a start timestamp needs the metadata group. An `Abort` releases its turns before the gate. 1 or 2 of the 50 calls then failed.

**Cost.** Beyond 512 calls in flight at the lowest limit, and 4,096 from 2 GiB, such a call needs an answer to a ping, which all calls share for a second. It gets `unavailable` if that takes over a second.

**Not covered.** Calls keep their memory while they wait for that ping, which probably explains the remaining failures. Two waits are outside the check, and were not tested:
that of an `Abort` for an unavailable secondary of a prepared transaction, and that for the oracle when a `txn` is newer than every timestamp that this gateway has seen.

**Test.** `TestGatewayCallsForAnUnavailableGroupLeaveRoomForOtherCalls` failed for all four methods. Its first version needed only one success within 4 s and passed without the fix,
because the blocked calls time out together and free the budget briefly.
