# A repeated unsynced vote kept a candidate in a lost term

**Found by** an independent tester (a model) of the [unsynced vote](bug-hung-voter-blocks-an-election.md), whose regression it is.

**How it showed.** Beside a hung disk, a voter restarts between its pre-vote and its vote. The group then had no leader until the candidate restarted.
A leader whose own disk hung beside a restarted follower led to the same state.

**Cause.** The hung voter repeats its vote at each tick, and each vote restarted the timer of an overdue candidate, which also discards its probe responses.

**Fix.** An unsynced vote restarts no timer. It counts as its sender's probe response if a new campaign could win with it, so the candidate does not wait for 64 timeouts either.
Where that vote does not count, the candidate still waits for the slow sync. The change only starts campaigns.

**Limit,** by reading: a candidate of c4ec086 still restarts its timer. That matters if its third vote is lost and the round trip exceeds a tick.

**Test.** `TestCandidateAbandonsALostTermBesideAHungVoter` failed before. On three processes, a write committed after 1.4 s (one run).
