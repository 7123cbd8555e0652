# A one-phase commit left its entry reserved

**Found by** two independent testers (models), of the clients and of the core. It was a regression of [an earlier fix](bug-claim-misses-a-rolled-back-claim.md).

**How it showed.** A transaction took an entry with `SkipLocked` and rewrote it, with all keys on one shard. For 500 ms after its commit, no such scan returned the entry.

**Cause.** That fix let the client forget the reservations of its written keys. But only a lock ended a reservation at the leader, and a one-phase commit takes none.

**Fix.** The leader ends them before it acknowledges the commit. The client also sends their release again, as c4ec086 does and its leaders need, and does not wait for it.

**Tests.** `TestOnePhaseCommitEndsTheReservationOfItsEntry` and `TestOnePhaseCommitReleasesItsEntryWithoutWaiting` failed before.

**Cost.** One message without a response for each such commit.
