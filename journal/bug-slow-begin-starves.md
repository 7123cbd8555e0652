# A slow retry loop around `Begin` starved

**Found by** the model that added [open turns](bug-begin-starves.md).

**How it showed.** In the simulator, attempts of 2.5 s beside `Update` workers had "no commit in 25 attempts, beside 795 commits of the workers". Attempts of 300 ms beside
`Begin` loops of 20 ms had "no commit in 66 attempts, beside 786 commits of the workers".

**Cause.** An open turn lasts at most 2 s, and the fastest attempt uses it.

**Fix.** Nothing links such attempts, and a gateway caller has no identity, so the leader infers the loop from consecutive failures of similar duration. It estimates a duration from when it first saw the
attempt's start timestamp. The loop then gets a turn on all its keys and ranges that admits only attempts as slow as its own. A slow caller needs about 10 to 25 attempts per commit.

**Cost.** A loop that gives up just as it gets its turn stops its keys for 1.25 times one attempt. In the simulator, 8 equal `Begin` loops on one key commit 533 times a second instead of 548, and
their longest pause is 60 ms instead of 10. Each leader keeps up to 32 KiB of timestamps.

**Failed attempts.**

- Without a rule on the delays, unrelated workers that each stalled once for 5 s, one every 3 s, looked like a loop, and stopped the key for 6.4 s. With it, the longest pause is that of an open turn, 2.3 s, as before.
- The turn went to the next failure of a series, which was always that of its fastest caller. It now goes to a random one.
- Other shards used the first leader's duration unchanged, and refused the attempt when their clocks ran 20% slower.
- A duplicated request looked like a second caller.

Attempts above 10 s and delays above 2 s needed [a further fix](bug-long-begin-starves.md), which also lists what is open.

**Tests.** `TestVerySlowBeginCommitsBesideUpdates`, `TestSlowBeginCommitsBesideFastBegins`, `TestSlowCallersAndTheirContendersKeepCommitting`, `TestAbandonedRetryLoopDelaysOthersByOneAttempt`,
`TestStalledAttemptsStopNobody`, `TestScanWithoutRetryTokenCommitsBesideInserts`.
