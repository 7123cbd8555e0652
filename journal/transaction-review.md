# Review of the transaction layer

`shard`, `txnstate`, `coordinator`, `oracle`, `metadata`, `router`, `gateway` and most of `mvcc` were read for
schedules that break P1 to P7 with well-behaved clients. None was found that loses a write, applies part of
a transaction or returns a wrong value. Both findings are errors that garbage collection caused too early.

## Found and fixed

| defect | cause | test |
| --- | --- | --- |
| Against P4, a repeated gateway `Commit` of a committed transaction got `out_of_range` ("its outcome is lost") after about 10 s, not an hour. `Resolve` of an undecided transaction returned `ErrCleanupPending` and `ErrTxnTooOld` from healthy shards without a lock. | A commit probes a shard that seems unreachable with `InspectLock`, and `Resolve` uses it too. It shared the horizon check of `GetStatus`, but a secondary's horizon is 10 s. It now reports no lock. | script `gc` |
| A transaction that was open for a minute could get `ErrTxnTooOld`, if its client had leaked another an hour before. | A client pins only its oldest transaction. The leader ignored a pin above an hour of age, up to 500 ms before the client replaced it, and the safe point never falls. Such a pin now holds the safe point an hour back. | `TestPinOfLeakedTxnStillCoversYoungerTxn` |

Both tests failed before their fixes. Both symptoms of the first also appeared, and disappeared with the
fix, on three nodes in one process: for the gateway, commit, wait 18 s, stop two nodes, repeat the commit
and restart them. Those two tests were not kept, since each takes about 20 s.

## Checked by reasoning, without a finding

- **Commit timestamps.** A lock's lower bound is set when it is applied, and a repeated prewrite returns
  the same or a higher one, so racing gateway commits are each valid. An inherited lock has the bound
  `StartTS + 1`. A bound that is a multiple of 256 follows an issued timestamp, so the oracle's reply reaches it.
- **Write skew.** Each validation follows all of its own prewrites, and raises `maxTS` to its commit timestamp.
  Two transactions that ignore each other's locks would each commit above the other. A deposed leader
  validates only within its lease, and every lock that it lacks commits above that.
- **One phase.** The proposer keeps the intent even if a successor commits the entry. A duplicate finds
  the record, and any refusal is settled by an `Abort`.
- **Adds and puts.** A put starts at or above every delta of its key. An add's bound exceeds every applied
  put, by `maxTS` or by the fence, and a one-phase add falls back if a released write overtakes it.
- **Early release.** A term change forgets it together with the queued `Finalize`, and the lock returns.
- **`SkipLocked`.** A returned key has no later version, no lock and no intent below the snapshot, and is
  validated or locked at the commit.
- **The client's confirmation.** The first leader of a later term wins in a configuration at most one change
  from the leader's applied one. An abstaining replica refuses `GetTerm`, and returns under its ID without a
  confirmation only if it took part in that leader's election. With 2 to 5 voters, the voters that
  remain in the old term are then still no majority.
- **Watermarks.** A floor from any replica is valid, because a later prewrite in its log starts at or above
  its safe point. Reopening a checkpoint may raise the store's safe point, but not above the floor.

## Wrong guesses

- That the oracle could label a timestamp with a higher term while it steps down. `handleReady` ends the
  leadership before it completes a confirmation, and entries are applied later.
- That a copy of a stored outcome block could change its maximum and leave a stale block in the engine,
  which would hide a commit record. The copy keeps `checkpointNumber`, so nothing is appended to it.
- That a resolution's reply could reach a recycled `preparedTxn`. It is matched by start timestamp too, and
  a start timestamp is prepared at most once.

## Left as it is

- A repeated gateway `Commit` waits for every participant that seems unreachable, even if the primary has
  decided. P5 allows that, and `GetOutcome` needs only the primary.
- A rollback marker that is written below the horizon is kept for less than the full retention. Afterward
  the answer is `ErrTxnTooOld`, never the opposite outcome.
- The simulator can find neither defect. It accepts an unknown outcome whatever its cause, and its
  transactions do not last an hour. Requiring that `ErrTxnTooOld` is justified would cover the first.
