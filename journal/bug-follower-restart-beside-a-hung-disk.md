# A follower's restart beside a hung disk stopped all commits

**Found by** an independent tester (a model) of the [unsynced vote](bug-hung-voter-blocks-an-election.md). c4ec086 has it too.

**How it showed.** One node's disk hangs, and a second restarts or pauses within a minute. The shards that the third node led committed nothing until the disk returned, and `status` counted them as serving.

**Cause.** A rejoin needs a commit and a probe response of the other voters, and both wait for the hung sync. The hung node answers heartbeats, so the leader stayed, and no election began.

**Fix.** A leader of three voters steps down and campaigns if a voter asks to rejoin while the third is blocked and has been awaited for 10 s. A leader of two voters already did that for the same reason.
No quorum rule changes: a leader may step down at any time, and the follower rejoins as an elector. `status` no longer counts a recovering voter toward a majority beside blocked storage.

**Wrong guess.** The first design stepped down each time. With syncs of 11 s on all nodes, a trusted majority then won each election without the follower, which had not rejoined after 5 minutes.
A second election for the same run of the follower therefore waits for a minute.

**Cost.** With those syncs, a rejoin takes 109 s of simulated time instead of 33 s. If the election cannot count the unsynced vote, as from a node of c4ec086, the shard also serves no reads until the disk returns.

**Tests.** `TestGroupCommitsAfterARestartOfAFollowerBesideAHungDisk` and a case of `TestGroupWhoseQuorumNeedsBlockedStorageIsUnavailable` failed before.
`TestFollowerRejoinsBesideAVoterWhoseSyncsExceedTheStallTimeout` has the wrong guess. On three processes, a write committed 1.1 s after a kill and 1.4 s after a pause (one run each).
