# Monitoring

## Problem

Operators need metrics, cluster-wide plots, the oldest locks and the most contended keys. A request
must not pay for them, and neither may 384 idle processes.

## Decisions

- **One source.** Shards already count in plain fields, and each node reports them to the metadata
  leader once per second. `/metrics` reads the node's latest report and the page reads the leader's
  collection. Prometheus counters on the request path would have been atomics shared by the loops.
- **History lives in the browser.** A ring buffer on each node needs a timer, and a page that scrapes
  every node needs 384 requests per refresh. The cost is that the plots start empty. With 384 nodes
  and 128 shards, one refresh was 72 kB and took 6 to 11 ms (3 requests, idle cluster).
- **Latency is measured on the shard's leader**, from the arrival time that a request's deadline
  already implies to the loop's cached clock: no clock read, one bucket increment. Only clients know
  the latency of a whole transaction. The histogram is labelled by shard, since a sum over a node's
  replicas would fall when one moves away, which Prometheus reads as a reset.
- **Contended keys use Misra-Gries** with 32 counters per leader. Space-Saving overestimates, so under
  uniform conflicts it would show arbitrary keys with large counts.

## What the screenshots corrected

- After a node was killed, the plotted rate fell from about 2,700 to 1,850 per second while the client
  measured 2,828: the sum lacked the shards with a new leader. An incomplete sum is now a gap.
- The key that the failed transactions named ranked fourth, because its retries waited for a turn,
  which was not counted.
- Right-to-left letters in a binary key reordered its escapes. Keys now have a fixed direction.

## Cost

`bench claim --distribution uniform --workers 512 --duration 8s`, 3 nodes on 12 CPUs and the client on
4, alternately. The machine had a load average above 200 from other work, so throughput is noise and
the CPU figures are rough. Both sides include the histogram.

| | txn/s | server CPU, µs/txn |
| --- | --- | --- |
| plain TCP, never scraped | 19,754; 18,020; 20,262 | 303; 306; 275 |
| TLS, each node scraped and the page refreshed about once per second | 25,103; 20,883; 21,762 | 298; 335; 302 |
