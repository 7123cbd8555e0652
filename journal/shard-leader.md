# Lock waits, early release and retry queues in the shard leader

Problem: the leader must hold requests behind locks, leases and turns without a goroutine per
request, and must not let leader-only shortcuts change what replicas decide. These choices were
reasoned before any measurement; later entries have the numbers.

## Waiting is re-dispatch

Options: (a) a continuation per waiting request that remembers which locks were present when its
lease check passed; (b) park the request and run it again from the start.

(b) needs a stateless way to tell old locks from new ones. The first idea was a lock sequence number
stored in the request. The better one: each lock gets `minCommitTS`, one above the highest timestamp
that the leader had served when it applied the lock. A read waits only for locks with
`minCommitTS <= ts`. A later lock has a higher bound, so a read cannot starve, and a read between a
lock's start timestamp and its bound does not wait at all. Locks inherited from another term get
`StartTS + 1`. Validation uses the same test, which subsumes "ignore locks that start above the
commit timestamp".

## Early release is an overlay

Applying a `Finalize` to the leader's state on receipt would be wrong: entries that are proposed but
not applied would be evaluated after it on the leader and before it on followers. So the release is
a leader-only mark. Point reads overlay the lock's mutation, prewrite admission skips the lock (the
`Finalize` is ahead in the queue), and scans and validations wait for the entry. A `Finalize` that
nobody waits for causes no entry: it shares the next one, or leaves with the 10 ms sweep.

## No table of proposed locks

Admission checks applied locks only. Two prewrites of one key in flight are both proposed, and the
second meets the lock in `Apply` and is dispatched again. This wastes a command under contention,
which retry queues bound, and saves a second lock table on the uncontended path.

## Each leader finalizes only itself

A resolver that finalizes all participants costs up to n commands from each of n sweepers. With
each leader finalizing its own shard, a resolution is one command per participant. Writing it showed
a case that the decision table does not list: two different commits under one transaction ID, where
the loser locked a shard that the winner never touched. "Committed" from the primary must then abort
that lock, so the resolver checks that its shard is among the record's participants.

## Adds take no turn

If an add that fails during a turn queued for a turn of its own, one conflict on a busy counter would
start a queue that never drains: each turn fails more adds into it. Shared waiters are therefore
admitted in order but exclude nobody.
