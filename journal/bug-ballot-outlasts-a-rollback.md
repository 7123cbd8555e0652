# The marker's vote refuted current disks after a rollback

**Found by** an independent tester (a model) of the [vote in the restart marker](bug-marker-forgets-a-stale-disk.md), whose regression it is.

**How it showed.** After an upgrade and a rollback, two disks were replaced under c4ec086. A start of all nodes on the new release had no leader, and `recover` reported a possible loss.

**Cause.** c4ec086 rebuilt the replicas in the same term without a vote, and left the marker's ballot, which was then ahead of the disk.

**Fix.** The slot holds the write count up to which its ballot is valid. c4ec086 raises only the write count, which voids the ballot. This release raises that limit first, so a kill between the two writes keeps the evidence.
The entry, which both releases maintain, still counts.

**Cost.** A copy that lacks only a vote is not detected once c4ec086 has written that slot, as under that release.

**Test.** `TestWriteOfAnEarlierReleaseVoidsTheBallot` failed before. The tester's scenario on processes of both releases ended ready (one run).
