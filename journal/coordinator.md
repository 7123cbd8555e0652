# Client coordinator

## Problem

The simulator must drive the same transaction logic as the blocking client, and one event loop
serializes that logic for all goroutines of a client. At 100,000 transactions per second the loop has
10 µs for each, including the router and the encoding of about 14 messages.

## Split between the caller and the loop

Exported methods of `internal/coordinator` run on the caller's goroutine, where they copy, sort, hash
and build the requests. Only the exchange of messages is posted to the loop. One timer serves all
heartbeats and one the pin, so a transaction starts none.

`go test -bench Txn -cpu 1 ./internal/coordinator` measures the coordinator alone, with a router that
answers at once. Three runs each, on a machine with a load average near 10, garbage collection included:

| 3 reads and 5 writes on 16 shards | total | on the loop | allocations |
| --- | ---: | ---: | ---: |
| read requests built on the loop | 12.4-13.0 µs | 4.5-4.7 µs | 70 |
| read requests built by the caller, embedded in one slice | 11.1-12.6 µs | 3.1-3.4 µs | 56 |

A transaction of 100,000 keys took 128-147 ms in total and 42-54 µs on the loop. Nothing is pooled yet:
a transaction allocates 6 KB. The write buffer and the read set share one B-tree at every size, whose
copy-on-write snapshots give a scan a stable view of the buffer. No other structure was measured.

## Reasoned, not measured

- **A resumed commit prewrites the primary first.** With parallel prewrites, a commit with other
  mutations could win a secondary, or leave a lock whose expiry aborts the original. The primary record
  admits one digest, so one extra round rules this out. Ordinary commits keep parallel prewrites.
- **"Committed" in the answer to an abort does not say whose mutations committed.** A resumed commit that
  never saw its prewrite succeed repeats that prewrite to compare the digests before it reports success.
- **The adaptive TTL follows the latency of the `Commit` request, not of the whole commit.** Prewrites
  wait for abandoned locks, so their latency would feed the TTL back into itself.
- **A failed commit that nobody else can complete returns before its abort is answered.** It will never
  send `Commit`, so the outcome is certain. `GetStatus` may report it as pending for one more round trip.
- **Internal operations need no hook variables.** `primakv.Txn` is defined as `client.Txn`, so a pointer
  conversion reaches `Resume`, `ExportReadSet` and `Abandon` with static types.
