# `InspectLock` reported a committed lock as prepared

- Suspected in a review (by a model) of the search for lost commits, and reproduced in a test of one shard. A recovered primary would abort a transaction whose writes a secondary already served.
- Cause: a leader exposes a `Finalize` before it is replicated, but `InspectLock` read only the applied record.
- Fix: the request waits until that `Finalize` is applied.
- Rejected: answering from the unreplicated outcome. The next leader could contradict it.
- Cost: one round of replication for such a request.
- Test: `TestInspectLockReportsTheCommitOfAReleasedLock` (`actual: "inspect 10: prepared min-commit=11"`).
