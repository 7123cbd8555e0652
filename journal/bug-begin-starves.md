# A retry loop around `Begin` starved on a contended key

**Found by** an independent tester (a model) of scale. It was known for gateway callers without the retry token.

**How it showed.** Beside 4 `Update` workers, about 500 attempts in 10 s failed with "has a retry queue".

**Cause.** A queue refuses every prewrite without a turn, and only `Update` and the token could get one.

**Fix.** Nothing links the attempts of such a caller, so its conflict requests an open turn, in which any transaction without a ticket may write. The loop now commits in 2 to 5 attempts.

**Cost.** While such callers conflict on a key, its other writers pause for up to a quarter of the time: 100 ms at first, and up to 2 s at once if the turns stay unused.

**Failed attempt.** At first each key timed its own open turns. They could stay out of phase, and a gateway caller of 6 keys failed 1,500 attempts in one of three runs. The leader of the key that conflicted now starts them all; 5 commits took 18 to 22 attempts in 12 runs.

Open turns alone left [slow callers](bug-slow-begin-starves.md) to starve.

**Tests.** `TestNoContenderStarves`, `TestCallerWithoutRetryTokenCommitsAmongGoWorkers`, and the script `open_turns`.
