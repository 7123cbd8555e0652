# A restart beside a hung disk stopped a shard

**Found by** the design of [demotion](continuous-trust.md), as its limit. A reviewer (a model) doubted [the argument](bug-second-fault-before-a-demotion.md) that it cannot be fixed.

**How it showed.** One node's disk hangs, and the leader restarts within the minute before that node's demotion. The shard then had no leader until the disk returned.

**Cause.** The restarted voter may have an old disk, so the election needs all three votes, and each vote waited for a sync.

**Fix.** The earlier argument took a forgotten vote for a second lost disk. But a term needs only a majority of durable votes, as in any election. The third voter is there to refuse a log that lacks what it has acknowledged,
which needs no write. A voter whose node is blocked, as after 10 s of a sync, therefore also sends its vote unsynced. That vote takes the one position in a recovery quorum that an empty or stale voter may have, and counts only among three voters.
Its durable copy replaces it. It names the candidate's run in a field of its own, so a candidate of version 4 ignores it.

**Rejected.** An earlier demotion had [been tried](continuous-trust.md#demotion): it leaves a group whose voter is merely slow without a leader after one crash.

**Evidence.** The model lets a voter forget an unsynced vote, and its fence, in any restart. It elects two leaders of a term if that vote counts like a durable one. These searches found no violation:

| voters | campaigns, commands, restarts, losses | states |
| --- | --- | ---: |
| 123 | 2, 1, 2, 2 | 3,043,596 |
| 123, 123&12, 12 | 2, 0, 1, 1 | 8,645,090 |
| 12, 12&123, 123 | 2, 0, 1, 1 | 4,596,573 |
| 123, with a former process | 1, 0, 2, 1 | 11,645,169 |
| 123, with a former process | 2, 0, 1, 1 | 14,200,615 |

The demotion with 2, 0, 2, 1 did not finish in 100 s. On three processes, one on a frozen file system for 15 s, both others were killed and restarted. A transaction of 20 keys
had timed out after 40 s, and now committed within about 1 s (one run each).

**Limits.** The shard waits until the sync has hung for 10 s. It still waits for the disk with five voters, beside an empty or stale voter, during a change of voters, and if only the hung node has the longest log.
`TestGroupResumesBesideAHungDiskAndASecondFault`, an expected failure, has five voters and the empty one.
A [follower's restart](bug-follower-restart-beside-a-hung-disk.md) and a [lost vote](bug-repeated-unsynced-vote.md) needed further fixes.

**Tests.** `TestGroupResumesAfterARestartOfItsLeaderBesideAHungDisk` replaces the case of `TestGroupResumesAfterARestartBeforeADemotion` that was an expected failure. The other tests in `unsynced_vote_test.go`, and `TestModelWithUnsyncedVotes`, check where the vote must not count.
