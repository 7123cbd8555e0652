# The job queue's keys

Problem: every operation should cost the fewest sequential round trips, skip validation, and not
make the busiest tenant (9% of the traffic) a serial point.

| operation | read rounds | keys written |
| --- | ---: | ---: |
| enqueue | 0 | 3 |
| claim | 2 (head scan, record) | 6 |
| heartbeat | 1 | 3 |
| complete, retry | 1 (record and lease together) | 6 |
| requeue a stalled job | 2 (head scan, record) | 6 |
| delete an ended job | 1 (head scan) | 3 |

Conditional writes later removed most of these reads; see [conditional-writes.md](conditional-writes.md).

These choices are reasoned, not measured:

- Enqueue reads nothing, so it cannot refuse a duplicate ID. IDs have 128 random bits for that reason.
- A claim would need one read round if the ready index held the payload. Every enqueue and retry would
  then write the payload twice, so it does not.
- The lease is a key of its own, so a heartbeat does not rewrite a record of up to 10 KB.
- There is no index of deadlines. It would add a write and a deletion to every job for the 1% that
  expire, so the claim or retry that meets an overdue job expires it.
- Counters are partitioned along with the ready index. `Add` removes conflicts but not load: at 800,000
  txn/s, one set of counters for the busiest tenant would send about 58,000 prewrites a second to one shard.
- `Config.Plain` is off by default because it makes a tenant's workers conflict. It stands for applications
  that use neither `SkipLocked` nor `Add`, and is meant for `bench jobqueue --plain`.

## Unchecked preconditions

Three failures were reproduced on the first release: ten jobs without `ReadyAt` were claimed in the order of their random
IDs, a second enqueue of an ID made every later claim of its partition fail with `ErrCorrupt`, and `ListJobs` of `mail/`
failed on the keys of `mail/junk/`. The first choice above was therefore wrong: applications derive IDs from their own
keys, and repeat an enqueue after an unknown outcome. A review of each documented precondition found more:

| precondition | effect of breaking it | now |
| --- | --- | --- |
| an ID is enqueued once | a blocked partition; `DeleteOldest` also deleted the live record through the old Finished entry | refused |
| an ID comes from `NewID` | after deletion and reuse, attempt 1 of the old job completed the new one | leases have a random token |
| all users agree on `Partitions`, which changes only without jobs | stranded jobs, wrong counts, and a claim that deleted a computed key and so left its entry | the highest count is stored, and claims delete the scanned key |
| no commit after an error | a record without an entry, if the transaction reached its size limit midway | the operation rolls back |
| `Config.Partitions` is not modified after `New` (undocumented) | a data race | copied |

Options that were considered:

- **Order.** A sequence number alone would keep a zero `ReadyAt` due under any clock. But such jobs would precede every
  retried or stalled job, which then starves behind a standing backlog. `ReadyAt` therefore defaults to the current time, and the
  sequence number only breaks ties. The start timestamp would be a sequence without a clock, but it puts the
  oracle on the path of a transaction that reads nothing.
- **Nested prefixes.** A separator in the keys would need a migration. Listings instead skip keys of another length. That alone
  is not enough: with a tenant of 6 bytes, `mail/junk/{c0:tenant}r` is exactly as long as a job key of `mail/`. Only counters can collide so, and
  their 8 bytes are shorter than any record. A key of the wrong length in an index is skipped and never deleted, since it can be a
  record of an outer queue whose ID begins with the index's tag.
- **Checking a Finished entry.** Reading the record would add a round trip to a fifth of the main job's transactions. Only entries
  from before the duplicate check can be stale, so entries now have a format version, and only those of version 1 are checked.
- **Partition counts.** A read in every claim would add a request and a validation. Each `Queue` scans the few stored counts every 10 s.

Not repaired: a duplicate that the first release stored with an equal `ReadyAt` left one entry but counted two.

## Batches

These figures are from 12 CPUs of a machine whose other CPUs were busy.

**Several claims in one transaction.** Each scan fetched the entries that the transaction had already deleted, one per round trip.
Growing the page with the hidden entries leaves O(n log n) round trips and O(n²) bytes, and now serves plain and reverse scans. A forward `SkipLocked`
scan also starts after the entries that earlier ones returned and the transaction deleted. One run of `go test ./jobqueue -bench ClaimsInOneTxn`:

| claims | before | after |
| ---: | ---: | ---: |
| 50 | 130 ms | 21 ms |
| 400 | 6,939 ms | 125 ms |
| 3,200 | | 1,020 ms |

**Every operation in batches.** `bench batch` on 3 nodes with 16 shards and 9 CPUs, three alternating runs:

| batch size | workers | jobs per second | p50 of a transaction | server CPU per job |
| ---: | ---: | --- | ---: | ---: |
| 1 | 64 | 2,730; 2,551; 2,664 | 4.5 ms | 2,200 µs |
| 1 | 2,048 | 14,106; 14,827; 15,463 | 24 ms | 450 µs |
| 100 | 64 | 35,500; 38,643; 37,771 | 32 ms | 190 µs |

Batches give the same workers 14 times the jobs, but a saturated cluster only 2.5 times, which misses the target of 5. Under load, single jobs already share
frames, log entries and syncs. What remains is work per key: a job writes 15 keys on 3 replicas, checks 5 conditions and reads 2 keys. Applying entries is half of
the servers' profile, and no function of the store has more than 4% by itself. `bench load` on the same CPUs wrote 1.2 million keys of 100 bytes per second, with no condition, read or
deletion, and 5 times the single rate would need 1.1 million. Only fewer keys per job would reach it, such as one lease per batch. That was not built:
it changes the layout that workers in all languages share, and ties the jobs of a batch to one expiry.
