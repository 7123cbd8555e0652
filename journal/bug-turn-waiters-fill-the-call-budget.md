# Callers that waited for a turn on one key filled a gateway's call budget

**Found by** an independent tester (a model) of the gateway, on 5 nodes with `--memory-limit 256MiB`, without a fault.

**Symptom.** 1,500 callers of one gateway repeated `Begin` with `waitForTurn`, `Read` and `Commit` of one key. They committed 110 times in 12 s, and every `Read` of another key
failed after 5 s with `the gateway is overloaded`. With the fix, they committed 2,659 times, and the slowest of 98 other reads took 6 ms.

**Cause.** Beyond half of the budget for calls, [the gate](bug-small-gateway-calls-behind-a-lock.md) admitted any call whose shards answered and whose keys had no lasting lock.
That says nothing of the length of a retry queue, so the waiting calls of `Begin`, also those with a `retryToken`, filled the other half. The `Read` and `Commit` of the turn's holder then waited behind them, and each turn ended by its timeout.

**Fix.** No check admits a wait for a turn. It always holds a slot, in that half or else in a further quarter, so a quarter remains for other calls.
In the further quarter, a key gets a slot only while it has fewer than are free, which leaves slots for other keys.

**Cost.** Beyond 640 waiting calls for one key on one gateway at 256 MiB, or 5,120 from 2 GiB, `Begin` gets `unavailable` and has no position in the queue until a repetition is admitted.
The limit is 128 or 1,024 while other calls fill the half. 900 callers, which used to fit, got 2,241 such refusals beside 3,441 commits.

**Rejected designs.** A refusal beyond the half would let one key, or reads behind one lock, refuse the reruns of all other keys. In the budget of `Wait`, the waiters would displace idle workers.

**Tests.** `TestWaitersForOneTurnLeaveRoomForOtherCalls` failed for `waitForTurn` and `retryToken`: a `Begin` for another key timed out. `TestTurnWaitersHoldAPartOfTheCallBudget` checks the limits.
