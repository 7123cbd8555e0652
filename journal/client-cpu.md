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
