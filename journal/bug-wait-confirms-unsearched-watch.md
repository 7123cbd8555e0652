# `Wait` answered `fired: false` although a change existed

**Found by** a reader of the code (a model), as a lead, and by an independent tester (a model) of the clients, who showed both cases on real nodes.

**Symptom.** A call with a short timeout missed a change or an entry in a large range, and an acknowledged commit whose `Finalize` had not arrived.

**Cause.** The leader confirmed a watch as soon as it had confirmed its own leadership: also during the watch's first search of the range, and behind a lock.

**Fix.** The confirmation waits for that search. For a change, it also waits until the primary of each earlier lock in the range has been found undecided, or
its outcome is applied. Watches are now confirmed by ID and no longer up to an ID, because one slow watch would otherwise delay all later calls of its gateway.

**Cost.** One `GetStatus` per such lock. While its primary is unreachable, the call ends with `unavailable`. The leader also keeps its ordered index of locks from then on.

**Tests.** In `internal/shard`, `TestWatchIsNotConfirmedDuringItsFirstScan` failed with `Should be empty, but was [1]`, and
`TestWatchBehindALockIsConfirmedOnlyIfItsPrimaryHasNotCommitted` with `expected: []uint64{0x2}, actual: []uint64{0x1, 0x2}`.

On real nodes, the tester saw `fired: false` in 300 of 300 concurrent calls on 2 million keys, and in up to 168 of 200 calls after a cross-shard commit. With the fix, none did.
In one of two runs, on an overloaded machine, the search behind 2 million deleted keys took over 5 s, and the call ended with `unavailable`.

**Entries.** That fix asked the primaries only for a change watch. A watch for an entry still answered `fired: false` behind the lock of an acknowledged put: in 3 of 607 calls
on real nodes, and in 1 of 476 at 4a1791b. It now asks too. `TestEntryWatchIsNotConfirmedBehindTheLockOfACommittedPut` is the test.
