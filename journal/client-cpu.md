# Client: CPU per transaction, and more than one event loop

## Problem

A `claim` transaction cost the client 95 µs: a quarter in the garbage collector, 11-15% in socket
system calls, and the rest spread over cache misses. The only event loop took about 23 µs of that,
which limits one `Client` to about 43,000 txn/s.

## Each change by itself

`claim --distribution uniform --workers 512`, 3 nodes on 6 CPUs and the client on 2, with a CPU
profile running. The clients of one table ran alternately against one cluster, for 3-5 s each. The
machine's speed drifted by 20% and more between runs, so a difference below 10% proves little.
Figures are client µs per transaction, one per run.

| change, on top of the previous row | runs |
| --- | --- |
| start | 96, 99, 97 |
| a heap ballast of 128 MiB in the generator (for every store; not in the library) | 82, 81, 75 |
| callbacks inline on the caller's goroutine; no `select` on a shared channel | 82, 76, 83 |
| a sorted slice for few keys, mutations in chunks, responses decoded into slices per frame | 85, 70, 81 |

Only the ballast stands out of the noise. Then, with writes at the end of a loop's batch:

| variant | runs |
| --- | --- |
| callers post to the loop | 81, 66 |
| callers run the loop inline | 71, 60 |
| inline, always on 2 lanes | 74, 77 |
| post, and the loop yields before each batch | 61, 58 |
| post, and connections linger for up to 600 µs | 58, 55 |
| inline, `GOMAXPROCS=1` | 53, 52 |
| post and yield, `GOMAXPROCS=1` | 47, 43 |

The final design, which yields and lingers only from 8,000 txn/s:

| yield | linger | runs |
| --- | --- | --- |
| no | none | 60, 66, 66 |
| yes | none | 55, 62, 64 |
| no | 200 µs | 57, 72, 72 |
| yes | 200 µs (chosen) | 42, 66, 67 |
| yes | 500 µs | 54, 56, 65 |

This table does not establish a gain from the linger. The case for it is the previous table.

Loading the calls of 32 responses before handling them gave 71, 68, 68 against 71, 70, 71.

## All changes together

Old and new clients ran alternately. The new one includes the writes at the end of a batch and,
against the real cluster, the client's confirmation of the oracle's leadership. The mock nodes are a
throwaway process that answers each frame after 1 ms and stores no claim, so those runs (2-3 s)
verify nothing.

| servers | client CPUs | workers | old txn/s | new txn/s | old µs | new µs |
| --- | ---: | ---: | --- | --- | --- | --- |
| real, `claim` uniform | 2 | 512 | 16,500, 16,800, 16,000 | 18,900, 19,600, 19,600 | 92, 98, 101 | 71, 68, 68 |
| real, `jobqueue` | 2 | 512 | 18,400, 15,800 | 17,500, 17,600 | 85, 107 | 82, 77 |
| real, `claim` Zipf | 2 | 1,024 | 2,300, 2,500 | 2,500, 2,800 | 456, 471 | 437, 409 |
| 3 mock nodes | 4 | 1,024 | 36,800, 35,700 | 75,300, 67,300 | 93, 98 | 43, 49 |
| 3 mock nodes | 6 | 2,048 | 36,100, 35,500 | 83,100, 72,000 | 124, 128 | 57, 66 |
| 128 mock nodes | 4 | 2,048 | 26,200, 26,600 | 43,600, 48,000 | 144, 141 | 88, 80 |

The aims of 40 µs and of 100,000 txn/s per `Client` are **not** reached. With 128 nodes the client
uses all 4 CPUs, 23% of them in system calls, and the rest of the profile is flat: no function has
more than 3%. With 6 CPUs it uses 4.7; what limits it there was not determined.

- A linger of 4 ms with 128 nodes gave 72 and 69 µs against 90 and 79, but 1 ms with 3 nodes lowered
  the rate to 59,000. A linger that grows with the latency is the next thing to try.
- Posting responses to the loop instead of handling them on the reader made no consistent difference.
- One worker's p50 is unchanged within the noise: 3.3 and 3.0 ms before, 3.4 and 3.2 ms after.
- With 1,024 keys per batch instead of 128, and the other changes, loading and twice reading 30,000
  tenants takes 5 and 4 s instead of 8 and 9 s.

## Decision

- **Inline callbacks were dropped.** The guess was that a request would be encoded while it is still
  in the caller's cache. But the router's state and the send queues then move between CPUs, and each
  batch holds one transaction. One CPU with large batches is the cheapest variant.
- **Lanes are added only when needed**, for the same reason: one more while the first is over 70%
  busy, and one fewer below 30%. They share the connections, so frames do not get thinner. Each lane
  has its own pin and its own requests to the oracle.
- **Batching depends on the transaction rate**, not on the number of workers, because transactions
  that queue for one key are limited by their latency.
- Not tried: pooling a transaction's objects, and starting the transaction's function before its
  timestamp has arrived, which would save one of three goroutine wake-ups but change what the
  snapshot may include.

## Reusing the memory of writes

On the fleet, a generator collected twice a second. The guess was that pooling would save 15% of the client's CPU time, because
`mallocgc` took 14%. It saves 36% of the garbage, and CPU time only where collections are frequent.

Four builds ran `jobqueue` at once against one cluster, on the same 8 CPUs, with `GOMAXPROCS=4` and 512 workers each, three times
for 4 s. `GOGC=12` about cancels the generator's ballast, and so stands for an application with a small heap. Cells are client µs per transaction.

| change, on top of the previous row | with the ballast | `GOGC=12` |
| --- | --- | --- |
| start | 68.5, 68.5, 65.4 | 76.0, 76.5, 74.7 |
| `Update` reuses the mutations and prewrites of a committed transaction (7d4ba22) | 70.5, 68.6, 66.3 | 75.1, 74.5, 69.9 |
| `jobqueue` encodes into pooled buffers (7e757ba) | 69.5, 68.1, 65.6 | 73.1, 72.6, 68.1 |
| the router prefetches more (4f678a3), and a busy loop runs no inline batch (e4ba51c) | 70.6, 68.9, 65.7 | 72.8, 72.0, 68.8 |

At 15,000 txn/s, the first two changes lengthened the interval between collections from 0.99 to 1.58 s: from 9.7 to 6.2 KB per write
transaction, with its share of the empty polls.

- Reused memory was last touched milliseconds ago on another CPU, so it misses the cache as new memory does. Clearing it takes 2% of the client's time.
- No reference count is needed. Memory is reused only after a commit whose prewrites were all answered. Every other transaction leaves it to the collector,
  and so do a one-phase commit and a transaction of `Begin`.
- Prefetching the commit's messages and the router's responses changed the rate by -0.1 ± 0.7%, and was removed in 6aa1d57.
- Posting responses to a busy loop gained 2.1, 1.3 and 2.5% of the rate in three series of six runs, each ± 0.8, and +3.1 and -1.5% in two
  single runs. It stays. [throughput-limit.md](throughput-limit.md) has the method.

**With many nodes, packets cost more than allocations.** One run had 24 nodes on loopback, 48 shards and 25,000 txn/s in open loop. The client used
186 µs per transaction on 8 CPUs, with 3.2 writes and 3.1 context switches each. Socket calls took 33% of that time, the Go scheduler 18% and allocation 7%.
Idle CPUs also cost: against 3 nodes, a client used 56-60 µs on 4 CPUs and 77-84 µs on 8, at a rate that was 7% higher.
