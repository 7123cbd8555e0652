# A leader that is only a little slow

## Problem

On 6 machines at 50,000 txn/s over 250 million keys, latency alternated between p50 30 / p99 62 ms and 52 / 130 ms, with no
fault injected. The bad periods were those in which one node led shards. Its host withheld 2.2 of its 8 cores, so a TCP
handshake with it took 5.9 ms against 2 to 3.5. Reads had a median of 5 ms but a 90th percentile of 15, and prewrites 15 and 40.
A transaction waits for the slowest of 3.7 prewrites, so that one node decided the median.

The [detector of slow nodes](slow-nodes.md) did not see it. It compares a node's sustained delay with twice its peers' *peak* plus
20 ms, which suits faults. We had assumed that the fleet's slow machine would look like an injected fault. It does not: it has
no long delay, only many short ones.

## Options

| option | result |
| --- | --- |
| lower the 20 ms | Not tried. The peers' peak is 14 ms by itself, so a round trip of 9 ms stays below any such threshold. |
| read the stolen time from the kernel | Not tried. It covers one cause, on one operating system. |
| compare average round trips | Chosen. The probes already measure them. |

## Design

A node's distance is the median of its last 40 round trips to its median peer. It declines leaderships while that exceeds its median
peer's distance by half, plus 1 ms. To return it must come within half of that tolerance, because a node without leaderships
has less load and looks better than it would with them.

The first version averaged the 75th percentile of the detector's window. The simulator refused it: under uniform pauses, and from
random delays alone, it moved leaderships. The median is steadier, and a node that stalls is no longer a reference. That was not enough: a timer that a
pause has delayed stays in phase with the pauses, so the probes of one node met them always and those of another never. Probes now
leave at a random time within each tick. Reports are up to one tick older for that, so a verdict needs 3 ticks instead of 2.

## Measurements

These are from the first version.

In the next run, five nodes had distances of 2.4 to 4.8 ms, mostly within 0.3 ms of each other. The sixth rose from 3 to 11 ms
after a minute and passed on its leaderships at 6 ms. The cluster had p99 200 to 260 ms for 4 s, and then p50 20 to 23 and p99 47 to 87 ms
while that node stayed at 8 to 11 ms. That is one run each, not an alternation: we do not control the host.

On 48 machines at 400,000 txn/s, 10 nodes declined within 30 s. They included the five with the most stolen time.

## Cost

With the final version, that fleet had 61 to 83 such verdicts and 357 to 442 elections in 5 minutes, because the stolen time moves between
machines. No transaction failed. On 6 machines, a bulk load of 198 s moved no leadership; before the detector knew of bulk loads, one caused 210 elections.

Most of those verdicts came from the leaders' own load. [leadership-stability.md](leadership-stability.md) has the rule that replaced this one.
