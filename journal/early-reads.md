# Early reads: the first read in parallel with the timestamp

Problem: a `jobqueue` claim took 7 sequential round trips, and claims set the fleet's p99. `claim` took 6. The first of
them only fetched a timestamp. [The protocol](../docs/protocol.md#early-reads) describes the result.

| transaction | before | now | now, through a delegate |
| --- | ---: | ---: | ---: |
| one round of reads: `claim`, or a conditional write with a resident key | 6 | 5 | 7 |
| scan and read: a claim or a stall check | 7 | 6 | 9 |
| a claim with a resident key | 8 | 7 | not counted |

`go test ./test/sim -run TestRoundTrips` counts the first two rows in virtual time. The delegate did not change: its client
sends both requests at once, and so saves an exchange of two round trips.

## Options

Let T be the start timestamp, and V the timestamp up to which the leader's latest state is final. Usually V < T, and a
concurrent writer can still commit in (V, T]. Only the last option was built.

| option | objection |
| --- | --- |
| Take the answer as the snapshot at T. | W writes x and y in (V, T] after x was read. The function then sees the old x and the new y, against P3. |
| Take V as the snapshot. | Another shard may have acknowledged a commit above V before the transaction began, against P2. |
| Use an unused, older timestamp as the start, and fail on newer versions. | A worker that a watch wakes has no recent one. Every blind put would conflict with the same client's previous commit. |
| The leader promises the answer up to a future timestamp. | Each conflicting writer must move the oracle past it, which voids the promises to all other readers. `claim` has hundreds of conflicts per second. |
| Writers wait until the reader reports T. | It needs a table of all read keys, and a message from each read-only transaction. |
| Always repeat the read at T, in parallel with the next step. | One more request per claim, and a wait for the slower of two. |
| **Report where each answer is valid, and repeat the read only if two answers have no common timestamp.** | The function may see a snapshot below T in an attempt that then fails. |

Plain reads keep P2 and P3, so one mechanism serves them and `SkipLocked` scans. Four cases needed care.

- **A deposed leader** used to be harmless because a fresh timestamp lies beyond its lease. An early read has none, so the leader
  reports its lease and the coordinator compares it with T.
- **A read-only transaction cannot end at V**, although it saw every earlier commit of its keys. C commits y at 10 and completes. R begins
  and reads x at V = 5. W commits x at 6, and Z, with a snapshot at 8, sees W's x and the old y. Then C precedes R in real time, R precedes W, W
  precedes Z and Z precedes C, against P7. So R must confirm its read, and `View` would gain nothing. An error from the function counts as a result too.
- **Snapshot isolation** validates no read, so its writes would have to conflict from V, with commits that preceded the transaction. It does not read early.
- **A read of the latest state that waits for locks can starve**, since new locks keep qualifying. The leader declines it. T has arrived by then, so the
  second read ends when the only one used to.

A plain scan does not read early either: confirming it would have to cover a range that its caller has only partly consumed.

## Checks

The history checker still replays a committed or confirmed transaction at T. For a failed attempt with an unconfirmed read, it searches for
one state that has every earlier commit of those keys. Seeds 90,000 to 91,499 pass, with 56,178 unconfirmed reads at a commit and 556 failed confirmations.

| injected bug | failed seeds of 300 |
| --- | ---: |
| an early read ignores a commit whose `Finalize` is unapplied | 171 |
| it ignores an undecided lock that commits above V | 92 |
| a prewrite checks from T | 32 |
| a later read never confirms | 28 |
| a read-only commit does not confirm | 28 |
| a validation checks from T | 19 |
| an answer that holds only above T is accepted | 14 |
| the lease is not compared with T | 5 |
| answers without a common timestamp are accepted | 2 |
| a validation takes an unapplied `Finalize` in (V, T] as read | 2 |
| an unfenced leader answers; a check from below the safe point passes | 0; 0 |
| a second read is early too, after a dropped one | 0, and 1 in each of two earlier runs |

The script `early_reads` and a test of the coordinator cover the last two rows.

- The second bug at first failed no seed. We added a read right after each acknowledgement, and it still failed none: that read began at
  the same virtual instant, which the checker takes as concurrent. It now begins 1 ns later.
- The fault runner and the black-box check called `Txn.ID` first in every transaction that reads, so neither reached the new path. Half of the fault
  runner's updates now record their ID afterward.
- `jobqueue` rolls back after an unexpected error, and a read never used to conflict. That rollback would have prevented the rerun,
  so a failed confirmation now aborts the attempt itself.
- Raising the leader's `maxTS` on receipt of a `Finalize` changed the timestamps of one-phase commits. It has its own field.

## Measurements

3 nodes on 12 CPUs and the client on 8, 16 shards, data on tmpfs, a new cluster for each run of 3 to 6 s. A temporary switch turned early
reads off, and a temporary wrapper delayed every connection by 1.5 ms each way. A read then took 4.3 ms. The simulator cannot run
`jobqueue`, whose client blocks, so these are real processes.

| open loop, with the delay | off | on |
| --- | --- | --- |
| `jobqueue` at 20,000 txn/s with 500,000 resident keys, p50 ms | 22.5, 21.9, 20.0, 21.1 | 21.9, 22.0, 21.1, 20.9 |
| p99 | 42.1, 41.0, 36.4, 39.2 | 36.9, 37.1, 35.1, 34.3 |
| `claim` uniform at 40,000 txn/s, p50 | 31.2, 33.0, 30.8 | 27.5, 28.7, 27.4 |
| p99 | 50.1, 53.5, 49.2 | 46.4, 48.6, 44.8 |
| `jobqueue` at 5,000 txn/s from 50 clients, p50 of claims | 48.5, 47.8 | 41.6, 37.6 |

In the last row, three runs, with either setting, began with a backlog from their 2 s of warm-up and had a p99 of 145 to 198 ms. We did not find out why.

| closed loop without the delay, 1,000 txn/s; off always ran first | off | on |
| --- | --- | --- |
| `claim` uniform, 832 workers | 84.3, 86.6, 89.0 | 92.0, 94.5, 100.7 |
| `jobqueue`, 768 workers | 77.1, 79.9, 83.4 | 83.8, 82.5, 86.6 |
| `claim` Zipf, 1,024 workers | 4.15, 3.77, 4.41 | 4.49, 4.25, 4.41 |

The cost is repeated requests. `jobqueue` confirmed 0.4 to 1.2% of its early reads, and repeated under 0.02% for other reasons. `claim` repeated
1.5 to 2.2%, and 9% with Zipf, nearly all because of a lock. An `Update` that only reads sends its first read twice, in the same two round trips as before.

## What remains in the slowest 1%

From the first `jobqueue` run with early reads:

| transactions | share | p50 ms | of which in the function | share of the slowest 1% |
| --- | ---: | ---: | ---: | ---: |
| claim with a resident key | 2.6% | 34.7 | 13.7 | 50% |
| claim | 23.4% | 30.6 | 9.6 | 44% |
| other operations with a resident key | 7.3% | 26.3 | 5.3 | 4% |
| stall check | 0.6% | 30.3 | 9.5 | 1% |
| no read | 66% | 20.7 | 0 | 1% |
| any rerun | under 0.01% | 57.9 | 34.0 | 0.1% |

**Wrong guess: that abandoned locks set the p99.** A wait for one would last up to its TTL of 50 ms or more, and p99.9 is 44 ms. A scan skips
such a lock, counters share theirs, and the job's next operation comes a second later. No ordinary operation has a validation round.

**`claim` is limited by its conflicts.** 1.6% of its transactions are rerun, and they are 83 to 95% of the slowest 1%. The loser cannot read until the
winner's `Finalize`, so p99 stays at 1.6 to 1.7 times p50 however the rerun starts:

| variant, two runs each; not kept | p50 ms | p99 ms |
| --- | --- | --- |
| `claim` | 28.7, 27.4 | 48.6, 44.8 |
| the first rerun takes no turn and no backoff | 27.4, 27.5 | 46.6, 47.4 |
| reruns read early too; nearly all are declined | 28.7, 28.3 | 50.7, 47.1 |
| `jobqueue` | 21.1, 20.9 | 35.1, 34.3 |
| 8 timestamp requests in flight, since the first read waits about 1 ms for its timestamp | 20.7, 21.9 | 32.8, 35.8 |
| 4 Raft entries in flight | 17.0, 17.8 | 30.6, 32.4 |

The last row shows that a commit waits 3.6 ms for entries in flight. Removing that wait cost 39% more server CPU, and on real networks the
additional packets [cancelled the gain](batching-on-demand.md#what-did-not-work).

A claim's next round trip could go only if its ready entry held the job record, with the objections in [conditional-writes.md](conditional-writes.md).

## Stricter checks of failed attempts

The checkers had exempted the whole of a failed attempt with an unconfirmed read from the edges of real time. The protocol exempts only the early read.

- The start timestamp and the later reads are now checked like any snapshot.
- The early read may miss no commit that a read of any kind of key, or the condition of a committed transaction, had shown before the attempt began.
- It cannot get the edges from unrelated transactions back: the cycle of C, R, W and Z under [Options](#options) is allowed for an R that fails.

The black-box histories had missed two injected bugs. Each now has a test that forces its race, and that failed at its first run with the bug:

| injected bug | test |
| --- | --- |
| answers without a common timestamp are accepted | `TestEarlyReadSeesNoPartialCommit` |
| the lease is not compared with T | `TestDeposedLeaderAnswersNoStaleEarlyRead` |
