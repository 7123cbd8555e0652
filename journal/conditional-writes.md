# Conditional writes, and transactions without a snapshot

Problem: one `jobqueue` worker had a median of 6.7 network round trips. A worker read records that it already held, and
every transaction waited for a timestamp that only its reads needed.

The limit is 4 round trips while the primary record alone decides: a prewrite and a commit, each of which is one round
trip to a leader and one from there to a follower.

| operation | before | now |
| --- | ---: | ---: |
| enqueue | 5, or 6 with the refusal of a duplicate ID | 4 |
| heartbeat, completion, retry | 6 | 4 |
| deletion of a known job | 6 | 4 |
| claim | 7 | 7 |

`go test ./internal/sim -run TestRoundTrips` counts these shapes of transaction in virtual time. Claims are 26% of the
acknowledged transactions of `bench jobqueue`, so its median has 4 round trips. Without a pause between transactions, one
shape took 6.14 instead of 6, probably behind the log entry with the previous transaction's `Finalize`.

## Where a condition is evaluated

| option | result |
| --- | --- |
| at apply, on every replica | The first plan, not built. The log would hold each expected value, which for a completion is the whole job record. Every enqueue would look up an absent key on three replicas, in the engine and on the event loop if its range is not cached. |
| on the leader, before the proposal | Built. The log holds only `Mutation.blind`, and a cold key is read once, outside the loop. |

The leader's result is still true at apply, because a command that precedes the prewrite can write the key in only three ways.

- Through an applied lock. The prewrite waits for it, or includes its mutation if its `Finalize` has arrived.
- Through a proposed one-phase commit. The prewrite waits for it, as a read does.
- Through a proposed prewrite. This one then meets that lock at apply, and starts over with its conditions.

A deposed leader's entry never commits, but its refusal passes through no log. Confirming the leadership would make the refusal
linearizable for its key, which is not enough: a concurrent writer of the key could still commit below a transaction that had
completed before the refused one began, and a snapshot between the two would close a cycle. So the leader obtains a timestamp and
serves the refusal as a read there. That costs one round trip, on failures only.

A hash in place of the expected value was not tried: it would have to resist collisions, and the value now crosses only one link.

## The ID of a transaction without a snapshot

The plan was to prefetch blocks of timestamps. None is needed. Such a commit requests a fresh timestamp in any case, as a lower
bound of its commit timestamp, and nobody else has that one, so it is the next transaction's ID. The oracle's load is unchanged.

- An unused timestamp expires after 1 s. If a client's clock has stopped and the ID is below the safe point, the attempt is rerun.
- A rerun takes a fresh timestamp. It would otherwise be older than the previous holder of its turn, and fail on that one's locks.
- A one-phase commit takes a fresh timestamp too, which makes 3 round trips. Its blind write stays prepared if a later version
  was applied after the leader chose the commit timestamp, as an add already did.
- `Update` now calls its function before it has a timestamp, so `Txn.ID` can fail, and has no error to return. It returns a
  `StartTS` of 0 and fails the attempt. The black-box checker took that for a stale snapshot. It now skips such an attempt if no call in it succeeded.

## Checks

The history checker was extended first. A condition must hold at the commit timestamp, a refusal must be true in some state that
real time allows, and every commit timestamp must follow real time. Seeds 80,000 to 81,499 pass, with 20,435 refusals. Injected bugs:

| bug | failed seeds of 300 |
| --- | ---: |
| the fresh timestamp does not bound the commit | 44 |
| a condition ignores proposed one-phase commits | 28 |
| a condition ignores a lock whose `Finalize` is unapplied | 50 |
| a prewrite starts over without its conditions | 29 |
| a blind one-phase commit precedes a later version | 3 |
| a refusal needs no timestamp | 0, and 0 of 1,500 more |

Only the script `conditions` covers the last one. That script also found the one bug of the implementation: `Prewrite.CopyFrom`
dropped `blind`. One simulator failure was the checker's: it counted an outcome's retention from the start of the transaction,
although a node's clock had jumped between the issue of its ID and that start.

## Throughput: a miss

The target was 1.2 times the closed-loop rate of e702103. The guess that reads are a large part of the cost was wrong.
All rows are `bench jobqueue --workers 768` on 3 nodes and 16 shards, unless they name another workload.

| comparison | setup | 1,000 txn/s, before | after |
| --- | --- | --- | --- |
| e702103 and 60b225f, which has other changes too | an idle machine, 12 + 4 CPUs, alternately | 48.1, 53.4, 57.7 | 55.4, 52.1, 56.1 |
| this change alone, from an enqueue that reads | a busy host, 9 + 3 CPUs, alternately | 30.6, 25.2, 34.7 | 33.3, 26.0, 44.5 |
| e702103 and a commit near 60b225f | both at once on the same 12 CPUs | 20.4 | 21.4 |
| one buffered write per condition, a prefetch of its key, no allocation for absent options | the same | 18.5, 20.1 | 18.9, 19.7 |
| profile-guided optimization; not kept | the same | 21.9, 20.6 | 22.2, 20.5 |
| the primary's prewrite and commit as one command; not kept | the same | 32.2, 30.5, 33.4 | 33.9, 32.2, 34.2 |
| `claim` uniform: e702103 and a commit near 376668b | the same | 24.1 | 23.7 |

In the second row, the client's CPU time fell from 72, 73 and 64 µs per transaction to 59, 66 and 54. On the servers, conditions
cost 1.6% of the CPU time, about as much as the reads that they replace. Older IDs double the cost of inserting outcomes, to 1.6%.
The servers' profile is otherwise flat: 34% applies commands on three replicas, 20% is system calls and 9% allocation.

**One command for the primary** prewrites the secondaries first. It is safe, and saves 2-3% of the servers' CPU time and no round trip.
It was rejected for the reason in [commit-path.md](commit-path.md), whose 846a62f has the same design: until a client notices an
outage, every transaction with its primary there would keep its other locks, on busy counters too, for the whole outage.

## The claim: not shortened

These options were only reasoned about. Each saves one of 7 round trips. The second was built later: see [early-reads.md](early-reads.md).

| option | objection |
| --- | --- |
| scan at an unused timestamp | It misses every job enqueued since, which in a short queue is the usual case. Each empty poll would need a second scan. |
| scan the latest entries in parallel with the timestamp | An entry can change between the scan and the snapshot. Keeping P3 needs a further request per claim, or reservations that bind writers. Otherwise it needs a public read outside the snapshot. This is the most promising one. |
| store the job record in its ready entry | It doubles the backlog's size. A contradicting record would fail the commit of every claim, where today the claim repairs it. |
| read the job during the other keys' prewrites | The lease depends on the record, and the record's own prewrite would still follow. |
