# An interrupted `recover` left the cluster frozen

**Found by** the design of [generations](generations.md), as its cost.

**How it showed.** Two of three nodes serve. A `recover` for the third is cancelled after it has frozen them, and a minute later the cluster issues no timestamp. Only repeating the command ended that.

**Cause.** A frozen node cannot know whether the run has already installed a new generation elsewhere, which would discard any later write. After that step, only the command reopened the shards.

**Fix.** A surviving node [takes over](recover-takeover.md) after 15 s of the command's silence. On 3 processes, a write succeeded 16 s after a `kill -9` of the command, both during its freeze and after its start (one run each).

**Wrong guess.** The first version took any survivor with a map of the old generation for one that had not started the new. A wiped one gets such a map by joining again.
`TestTakeoverWithdrawsNothingBesideAWipedSurvivor` showed that.

**Tests.** `TestClusterResumesAfterAnInterruptedRecover` was an expected failure. It now requires a read and a write after every delay. `takeover_test.go` has the others.
