# Retry queues for a key that keeps changing

Problem: workers that scan a queue's head with `Limit: 1` and delete it, without `SkipLocked`, conflict on another key after
every commit. Each retry waited for a turn on a key that was already deleted, and then contended for the new head.

`bench headscan --workers 1024`, on 3 nodes and 16 shards, one run each:

| | CPUs | attempts | txn/s | slowest | timeouts of 10 s |
| --- | --- | ---: | ---: | ---: | ---: |
| queue at the key of the conflict | 16 + 4, shared with builds | 13.25 | 79 | 11.0 s | 571 |
| queue at the start key of the scan | 9 + 3 | 2.00 | 406 | 3.0 s | 0 |
| the same, beside `jobqueue` at 10,000 txn/s, whose p99 was 12.9 ms | 9 + 3 | 2.00 | 307 | 3.7 s | 0 |

The first row counts only the attempts of transactions that committed.

- The start key names the queue, so the leader needs no new table. The end of the range would not serve, since it often holds the current time.
- A scan reports whether that key has a queue. A first attempt then fails before its prewrite, instead of overtaking the holder of the turn.
- Only a transaction that deletes the first entry of its scan queues there. One that scans a range with a busy counter must still
  queue at that counter, whose writers do not scan.
- A key that a read has shown to have its own queue takes precedence. A holder of the range's turn that conflicts all the same has met
  a writer from outside, so its next attempt queues at the key of the conflict.

`bench jobqueue --plain --workers 256` has both kinds of contention. It needs 1.16 attempts, against 1.14 with e702103. Its rate was
9,500 against 10,300 txn/s in that one simultaneous run, which includes all other changes since e702103.

Limits: the queue is serial, so a worker waits for the commits of all others. By calculation, 1,024 workers exceed a timeout of 10 s once a
turn takes 10 ms, as it would on a network with a round trip of 3 ms. Scans with different start keys share no queue. `SkipLocked` has neither limit.
