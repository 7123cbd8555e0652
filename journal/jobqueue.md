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
