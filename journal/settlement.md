# Settling transactions after a recovery

## Problem

A recovery may restart a shard from a log that lacks its end. The other shards then hold locks, proofs and commits that refer to lost entries.
Each recovered shard used to announce a **recovery fence**, and every later request about an older transaction allowed for the loss. That had
grown by one rule per bug: lock checks before a commit, commit searches before an abort, confirmations before a `Finalize`, and watermarks that
expired after 2.5 s so that a shard which missed the fence would assume one. Three expected-failure tests showed what no further rule could fix:

| test | result | cause |
| --- | --- | --- |
| primary paused with its clock stopped | commits although a secondary's lock is lost | The broadcast gave up on a shard after 3 s, and trusted that shard's clock. |
| abort of an expired transaction after a lossless recovery | `ErrNotPrepared` | A shard could not know that it had lost nothing. |
| round trip of 1.3 s | no commit of two shards within a minute | The watermarks were always expired, and a lock check took longer than it was valid. |

A run on real processes also left 19 of 100 acknowledged transactions half applied, and nothing reported them: the rules ran only when somebody asked about a transaction.

## Design

A shard is closed from the first term of a generation until it is reopened. While all are closed, one pass decides every lock. A reopened shard
refuses the reads and prewrites of earlier generations. A delayed `Commit`, `Finalize` or status response then finds a decided record or none,
so the commit path has no rule for lost entries. Its remaining cost is `isClosed` and one comparison of the start timestamp.

The lost read leases need nothing of their own, because the oracle skips 2^50 timestamps in each generation and a lease spans 2^32.

### Which records to compare

The figures in this table are computed for 400,000 transactions a second with 3 participants, not measured.

| option | records sent to the command | verdict |
| --- | --- | --- |
| Merge all records above the lowest record floor. | 14 million for the usual 12 s. 4 billion if a backup has pinned the safe point for an hour, or an outage has lasted that long. | The pause would be longest when the cluster is in most trouble. |
| Only those that name a participant whose floor is at or below them. | As above, except during an outage. | A pin lowers every floor. |
| Compare a digest for each pair of shards, then list the pairs that differ. | The square of the shard count. | Needs a second protocol, and corrections for locks and unequal horizons. |
| **Locks, and commits above another participant's highest commit timestamp.** | The transactions in flight, and the lost ones. | Chosen. |

The last option rests on a rule that the protocol already had: the bound in a prewrite's response exceeds every commit that the shard has applied. A transaction
whose prewrite follows the end of a log therefore commits above every commit in that log. Each shard still scans its own records from the lowest floor, in pages and in
parallel with the others. The command holds a few pages of 32,768 records in total, whatever the size of the loss.

`BenchmarkSettlement` runs seal, audit and settle for 16 real shards on one core, without Raft or a network, on an AMD EPYC that ran other work too. One run each:

| retained transactions | no loss | one shard lost entirely | partly applied |
| ---: | ---: | ---: | ---: |
| 10,000 | 17 ms | 49 ms | 1,862 |
| 1,000,000 | 0.77 s | 6.1 s | 187,065 |

### Proof of a loss

- A committed record whose participant has none, or whose primary is still prepared.
- A record floor below another shard's horizon. The horizon is the minimum of the reported floors, so some replica of that shard had a longer log.
  This also detects a stale disk that has lost only transactions of one shard, once it is a few reports behind.

Neither detects a rollback of all shards to the same moment. Only the plan, which counts disks, can tell that such a loss is possible.

### Other decisions

- **Abort after a lossless recovery too.** Prepared transactions could survive it. But "lossless" assumes that no disk was rolled back, and a small rollback
  that has lost only a prewrite leaves no evidence until its transaction commits on the other shards. Aborting is safe in both cases, and needs one path.
- **Refuse old reads, not only old writes.** A read-only transaction could otherwise see a write before the loss and miss it afterward.
  Raising the safe point would do that too, but its error is not retryable.
- **Keep the locks whose primary stays closed.** Their abort is certain if the loss is accepted later. Aborting at once would free their keys,
  but would show readers a loss that the operator has refused.
- **Store a committed record on a shard that has lost the writes.** Every request then gets the same outcome, a repeated commit is not applied twice, and
  a later recovery does not prove the same loss again.
- **Data of format 3.** Its fence stays in the watermarks, because replay depends on it. A shard that was upgraded with primary locks below its fence asks their participants
  once (`legacy_fence.go`). Keeping it closed until a `recover` would have taken 5 lines instead of 70, but an upgrade must not need an operator's repair.

## Wrong guesses

- That the term alone could be the seal. An interrupted run has committed locks, which raises the shard's highest commit timestamp above transactions that it has
  lost. The first seal therefore logs that bound, and later ones keep it.
- That a closed shard keeps its evidence if the run decides only its ordinary locks. A lock below the horizon is ordinary, and can be the only proof. A second run then
  opened the shard without `--accept-data-loss`. 150 random seeds missed that; `TestRefusedLossStaysProvenAfterItsLockIsFinalized` shows it. The shard now logs the proof.
  Leaving such locks alone was no fix: their primary records expire after an hour, which would turn committed transactions into partial ones.
- That every shard can log a seal once it has a quorum. In 1 of 500 simulated seeds, both surviving replicas of a shard were damaged and could commit nothing, so the
  command never ended and would have kept every shard closed. A timeout would bring back the fences' flaw, so the plan instead omits a shard that has a damaged replica and no leader. Its term keeps it closed.
  Beside such a shard, one that may have lost entries reports the outcomes that it lacks as unknown.
- That a count of partly applied transactions needs no qualification. On real processes whose survivor lagged by 32 s, it was 12 where 17 were half applied. The other 5 had their
  primary on the lost shard, and were the oldest of those. The report now says when it may be incomplete.
- That `late_aborts.go` belonged to the fences. It keeps the outcome of a late abort for the full retention (P4), with or without a recovery, and stays.

## Checks

In 300 seeds of `TestAcceptedDataLossReportsEveryPartialTxn`, 3,315 transactions were partly applied and reported. Another 237 had no record left, all in runs
with a version retention of 1.5 s or less, whose reports were marked as incomplete. Every lost commit was in a reported range, and no transaction with a remaining write was reported as aborted.

## Limits

- A commit that only an absent shard knows is not listed when a loss is accepted, nor later. The report is marked as incomplete.
- Records hold no keys, so a report names a transaction by its timestamps and shards.
- A transaction whose primary record is lost entirely is identified only while a secondary has its record. See [bug-partial-transactions-go-unlisted.md](bug-partial-transactions-go-unlisted.md).
