# False outages and false readiness

## A new metadata leader

Reports live in the leader's memory, so for about 0.7 s a new leader described every node as down.

| option | verdict |
| --- | --- |
| replicate the reports | Not built: a log entry per node and second, for a rare event. |
| hold the request until all nodes have reported | Not built: the old leader is usually dead, so it would take the full 3 s. |
| mark the status, and let the caller ask the nodes | Chosen. That path existed for a missing leader. |

Reports of different ages can also show a shard without a leader during a transfer, so that view is confirmed as well. If all nodes
answer and a group still has no leader, the caller asks up to 4 more times, 50 ms apart. The status page therefore connects to
every node at each refresh during a real outage.

## Ready during a rebalance

At most 8 groups move at once, and the next round starts up to a second later. In between, every group matched the map.
The status now runs the planner for one move. Before that, `TestClusterIsReadyOnlyOnceItIsBalanced` saw a ready cluster whose new node had no replica.

## The page

It rendered only when a poll ended, so a hung node left it green for the 15 s of the fetch timeout. A separate timer now shows
the age and withdraws the verdict at 5 s. A shorter fetch timeout would fail the slow but valid answers during an outage.
Tables are updated cell by cell, so a selection survives unless its own cell changes. Refused load is a rate between two views, so the
page lists it and `primakv status` does not.
