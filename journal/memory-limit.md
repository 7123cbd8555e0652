# Dividing the memory limit

## Problem

A node must stay under `--memory-limit`, a busy node should spend little CPU on garbage collection,
and hundreds of idle nodes must fit on one machine.

## Split

Pebble gets a quarter, and recent versions and Raft entries another. An eighth is left for the
executable and the C allocator. The Go soft limit is the rest plus the node's quarter, and plus
Pebble's quarter in a build without cgo, where its cache is on the Go heap. These shares are a first
estimate: RSS has not been measured with all of them full. [queue-backlog.md](queue-backlog.md) later
changed the split above the first GiB.

## Garbage collector

`GOGC=100` collects a small live heap many times per second. `GOGC=off` with a soft limit lets every
idle node grow to its limit. So `GOGC` adapts after each cycle, between 100 and 3,200, toward one
cycle per second.

One synthetic run with `GOMAXPROCS=4`, 72 MiB live and 5 GB allocated:

| setting | cycles | CPU, s | peak RSS, MiB |
| --- | ---: | ---: | ---: |
| `GOGC=100` | 82 | 4.6 | 138 |
| adaptive | 11 | 3.0 | 682 |

After a burst, the heap stays large until the runtime's periodic collection, up to two minutes later.
