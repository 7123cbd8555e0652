# Connections and their buffers

Unless stated, figures come from `cmd/chaos`: 6 nodes, 24 shards and the job queue at 10,000 txn/s on 12 CPUs of one machine,
8 s per fault, one run per row. No transaction failed in any of them.

## Discarded data

A proxy that acknowledges and discards data defeats `TCP_USER_TIMEOUT` and keepalives, so e702103 never reconnected.

| option | verdict |
| --- | --- |
| a read timeout with pings | Not built. A timeout below 3 s also closes the connections of a paused or overloaded node. |
| the reader answers pings | Not built. A reader runs handlers inline and waits for memory, so a busy connection would look dead. |
| a timer answers, and a second connection is the control | Chosen. A slow peer delays the control too. |

| fault | p99 before, and from 3 s on, in ms | p99 is back after | elections |
| --- | --- | ---: | ---: |
| one node | 31, 30 | 1.0 s | 4 |
| the oracle's leader | 21, 21 | 1.5 s | 5 |
| one node of 3 | 16, 16 | 0.75 s | 8 |
| all nodes | 29, 29 | 1.25 s | 0 |

Such a disconnect does not make followers campaign, but detection takes about as long as the election timeout, so some do.

The first version had two mistakes. A ticker per connection saturated 4 CPUs with 5,000 idle clients; an unanswered write now arms a
timer. And while one handler blocked inside a batch, the flusher held all writes, so an otherwise idle node looked dead; the
server's tick now ends a batch. The test for that case passed only because parallel tests ended batches.

## Buffers

A plain semaphore would let 40 stalled frames block every large Raft message, and a fixed deadline would fail slow links.
`bufferbudget` serves the transport and the gateway with two rules: a reservation takes at most half of the free memory, and a
stalled transfer is aborted only while another waits. A frame reserves its whole size at once, because frames that grow can deadlock.

| fault | e702103, measured earlier under 512 MiB | now, under 1 GiB: another node; the oracle's leader |
| --- | --- | --- |
| 40 incomplete frames of 32 MiB | 1,320 MiB | 336; 340 MiB. p99 30 to 43; 20 to 21 ms |
| 4,096 stalled uploads | gateway blocked for 59 s | slowest call 43; 61 ms. p99 36 to 26; 19 to 19 ms |

Those runs had 1 GiB by mistake. Under 512 MiB, the incomplete frames left a peak of 322 and 335 MiB (p99 25 to 23, and 24 to 16 ms),
and the slowest gateway call took 28 and 16 ms (p99 13 to 17, and 17 to 15 ms).

A connection with a backlog of responses reports `IsFull`, so that its reads wait in the loop's queue. Reads that have already begun are
answered with `BLOCKED` at four times that backlog. That reply queues behind the data, so the repetition is paced by the link.
In `large-reads`, the reader got 503 MiB/s, and the job queue's p99 went from 13 to 24 ms.

Not counted: frames up to 128 KiB (one per connection), requests that are already decoded, a node's queues to its peers,
which Raft's flow control bounds, and kernel buffers. Below 1 GiB, the two budgets of 64 MiB do not shrink with the limit.

## Dials

One timeout of 2 s covered the lookup and all addresses, and `net.Dialer` gives the first address at least 2 s. The lookup now has
its own timeout, and the addresses are dialed 250 ms apart.

Without TLS, 5,000 redialing clients do little harm: the cluster was ready 0.8 and 1.1 s after the restart (6 and 3 nodes). The p99 went from
22 to 48 ms in the first run, which is more than twice, and stayed at 32 ms in the second.
With TLS, on a node with one processor and 160 MiB of recent writes:

| variant | node started after | loop stalls of 300 ms or more | all clients connected after |
| --- | --- | --- | --- |
| no clients | 0.4 s | 0 | |
| e702103 | 14.6 s | 1, of 3.7 s | 18.6 s |
| client backoff alone | 9.4, 9.5 s | 3, 1, up to 2.7 s | 12.7, 13.0 s |
| with the node's handshake budget | 2.2, 1.6 s | 0, 0 | 15.7, 15.1 s |

The guess that backoff suffices was wrong: 5,000 clients at one dial per 1.5 s still exceed a processor. The budget
refuses at the ClientHello, because a queue would hold other nodes behind the clients. It makes clients wait longer.
The node led again after 14 s without clients. With them, it did after 21 s at e702103 and after 17 s in one run with the budget, and not
before the end of the observation at 22 s in the other three runs.

## Cost

An idle node with 2 processors, TLS and 9 replicas used 17 ms of CPU per second at e702103 (one run) and 24 to 36 ms afterward. That includes the
acknowledgements, the ordinary read of the timerfd (`thread-wakeups.md`) and unrelated changes; they were not measured separately.
