# An interrupted `recover` leaves the cluster frozen (open)

**Found by** the design of [generations](generations.md), as its cost.

**How it shows.** Two of three nodes serve. A `recover` for the third is cancelled after it has frozen them, and a minute later the cluster issues no timestamp. Repeating the command ends that.

**Cause.** A frozen node cannot know whether the run has already installed a new generation elsewhere, which would discard any later write.

**Tests.** `TestClusterResumesAfterAnInterruptedRecover` is an expected failure. No fix was attempted in this release.
