# The client confirms a distant oracle's leadership

This was deleted, because it let [a restored oracle reissue timestamps](bug-restored-oracle-reissues-timestamps.md).

## Problem

A timestamp took two round trips: the request, and the leader's heartbeats to a quorum. Only one
round of heartbeats is in flight, so under load a request also waits for half of another.

## Design

The router sends `GetTerm` to the metadata group's other nodes along with its request. The leader
answers at once, with its term and voters. The timestamps are used if a majority of those voters, the
leader included, reported that term. A leader of a later term needs the votes of a majority, so none
was elected before the caller's call. A recovering replica refuses `GetTerm`, because it may have
forgotten a vote.

Without a majority (the timeout is 100 ms), the router discards the timestamps and lets the leader
confirm itself for the next 2 s.

## Measurements

3 nodes and the generator on one machine, `claim`, alternating runs on one cluster:

| | confirmed by the leader | confirmed by the client |
| --- | --- | --- |
| one worker, 2 loops, p50 ms | 2.56, 3.07, 2.65 | 2.64, 2.64, 2.65 |
| one worker, 3 loops, p50 ms | 2.80, 2.10, 2.78, 2.70 | 2.77, 2.37, 2.61, 2.21 |
| 15,000 txn/s, p50 ms | 22.8, 10.1, 9.9 | 28.7, 10.0, 11.7 |
| 15,000 txn/s, client µs | 71, 71, 83 | 81, 84, 90 |

On loopback it gains nothing measurable and costs the client 13% more CPU. So a router stops using it
once the oracle has answered within 1 ms. On a network with a round trip of 3 ms it should save 3 to
4.5 ms per transaction, for at most 1,300 more requests per second and router. That is arithmetic; it
was not measured.

The simulator passes 2,000 seeds with and without the 1 ms rule. With the majority check removed, only
1 of 2,000 seeds fails, so the router's tests cover the cases of that check.

## Large batches on a near network

At 44,000 txn/s a timestamp took 2.0 of a transaction's 17.5 ms, and one request served dozens of
transactions, so the additional messages no longer matter. Confirming every request in the client changed
the rate by +1.3, -6.5, +7.5, +1.8 and +4.9% on `claim` and by +7.1% on `jobqueue`, with the interleaved
clusters of [latency-tail.md](latency-tail.md). A router now does so for requests of 16 or more timestamps.
The threshold was not tuned.
