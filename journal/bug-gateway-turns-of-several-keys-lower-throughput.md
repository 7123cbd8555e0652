# Turns of several keys lowered the gateway's throughput

**Found by** an independent tester (a model) of the fixes to contention and the gateway. It was a regression of [the fix for starvation on several keys](bug-update-of-several-keys-starves.md).

**How it showed.** 32 gateway workers that each rewrote 4 of 10 keys committed about 33 times a second, instead of 110 in the release.

**Cause.** From the third attempt, a caller held the turns of its lower keys while it waited for the higher ones. Nearly all keys were then stopped by callers that were waiting. In the release each caller held one turn, and could starve.

**Partial fix.** A gateway caller keeps one turn for its first five attempts. In the simulator, that load commits 125 times a second instead of 47, and the release 308. With 8 workers the rates are 171, 111 and 262. Real clusters gain less. Side by side for 40 s on a very busy machine, the rate was 22 before, 32 with [the shorter turn timeouts](bug-gateway-abort-keeps-turns.md), 37 with this change too, and 90 in the release. An earlier run of 12 s showed no gain. The remainder is the cost of ending the starvation.

**The Go client** was measured later, with `Update` calls that read and put random keys of 10. The real clusters ran side by side for 8 s per load, once, at a load average above 100, so only the simulator (10 s) resolves small differences.

| Workers, keys per call | Simulator: release, now (commits a second) | Attempts per commit | Real cluster: release, now |
| --- | --- | --- | --- |
| 32, 4 | 204, 159 | 5.0, 2.7 | 35, 33 |
| 8, 4 | 185, 154 | 3.6, 2.6 | 36, 38 |
| 32, 2 | 637, 579 | 2.7, 2.2 | 112, 123 |
| 32, 1 | 1,817, 1,819 | 1.8, 1.8 | 473, 464 |

A review of the paths that release turns found none that holds one longer than its attempt, so nothing was changed.

**Cost.** A gateway caller that needs several turns takes 3 more attempts.

**Failed attempts.** Taking the turns of all keys at once gave 44 commits a second, and never refusing younger holders 56. One turn for seven attempts gave 152.

**Test.** `TestResumedTxnJoinsSeveralQueuesOnlyAfterRepeatedFailures`.
