# Blocked links between leaders

## Problem

A shard's leader sends requests to two other leaders: to the oracle before it serves, and to the primary of each expired lock.
If only that link fails, both groups keep their quorums, so no election repairs it. A new leader served nothing until the
link healed, and an expired lock blocked readers that reached both leaders.

## Options

| option | verdict |
| --- | --- |
| A leader that cannot reach the oracle resigns. | Not built. It cannot tell a blocked link from an election of the oracle, during which all shards would move. It does nothing for locks. |
| A blocked reader gets the lock's primary, and resolves the lock itself. | Not built. Every kind of waiting request needs it, in every client, and a lock without a waiter would hold back garbage collection. It does nothing for the oracle. |
| Chosen: the router sends through another replica of the target group. | One mechanism for timestamps, resolution and node reports. Clients are unchanged. |

After 200 ms without an answer, a node's router also pings through each replica that names a leader. Whichever path answers
first is used. A relayed route tries the direct path every second. A node refuses to relay on a route that is itself relayed,
so there are no cycles. Relaying needs no new safety argument, because a request may already be delayed or duplicated.

## Result

In the simulator, a shard whose new leader lacks the link to the oracle delayed its transactions by at most 313 ms, once, and p99 went
from 32 to 35 ms. Without relays, they never finished. An expired lock across a blocked link was resolved within the test's 1 s in 30 of 30
runs, and in 0 of 6 without relays.

The first version of the oracle test passed without relays. It took node IDs for machine indexes, and so blocked the wrong link.

## Later changes

[Clients use relays too](bug-client-cut-from-one-node.md), and [a node that reaches no metadata replica leads nothing](bug-leader-without-oracle.md).

## Limit

A leader that reaches no replica of an expired lock's primary shard still waits.
