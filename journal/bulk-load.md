# Bulk loads, and the backlog that they leave

## Problem

Loading 1 million keys took 0.94 s and loading 100 million 325 s, which is 3.5 times as long per key. I had taken that
for the cost of compactions. A profile of a load of 30 million keys showed the collector instead: 54% of one node's CPU
time, with cycles back to back. Its live heap was 3.4 GiB, and the soft limit 2.9.

All runs here are `bench load` with 3 nodes on 12 CPUs and default settings, on a host that other work shared. Each figure
is one run, and repeats differ by 20%. The alternating runs are under [Together](#together).

## Memory

| live heap | MiB | cause |
| --- | ---: | --- |
| items and their indexes, with a budget of 1,728 | 2,366 | A store was full once its dirty *items* reached its share. Their index entries, 88 bytes beside 152, did not count. |
| Pebble batches | 775 | Every loop may run two checkpoints, and all of them waited in `Commit` while Pebble stalled writes. |

| | keys/s, 30 million | slowest transaction | keys/s, 60 million | live heap, MiB |
| --- | ---: | ---: | ---: | ---: |
| before | 423,000; 485,000 with 27 million | 5.3 s; 6.5 s | | 3,400 |
| the index counts | 814,000 | 0.9 s | 654,000 | 2,340-2,530 |
| and uncommitted batches are limited to two memtables | 779,000 | 1.5 s | 720,000 | 2,190-2,390 |

The second change shows no gain in rate. It is kept for the collector's headroom, which cut its cycles by a quarter in both pairs.

## The faster load left a cluster that did not serve

After 100 million keys, `jobqueue` ran at 100-700 txn/s for 45 s, and one transaction timed out. I guessed Pebble's stop
threshold, since level 0 had 34 sublevels of 40. But it recurred with 19, and a profile showed nodes that were still applying
the load. A follower acknowledges an entry once it is in the log, so nothing had slowed the leaders. Such a backlog was applied on
the loop, and since [background-apply.md](background-apply.md) one loop holds all followers of a node and their appends.

The flushes showed a second waste: half of their bytes were carried items, which the next checkpoint wrote again.

50 million keys, and then 16 s of `jobqueue` over them with 1,024 workers. Each row includes those above it.

| | keys/s | the load's p99, s | `jobqueue`, txn/s |
| --- | --- | --- | --- |
| before; the second run had 40 million keys | 718,000, 807,000 | 0.4, 0.5 | 3,636, 1,079 |
| values are carried only while they change (512f246) | 890,000 | 0.3 | 38,962 |
| a large backlog is applied outside the loop (e39325c) | 1,060,000 | 0.2 | 12,668 |
| a follower that falls behind holds its acknowledgements (6d423a0, **kept**) | 796,000, 637,000, 609,000 | 0.7, 0.9, 1.2 | 38,408, 31,716, 27,116 |
| the same, but only beyond a quarter of the log retention | 616,000, 710,000 | 1.2, 0.8 | 20,739, 24,522 |

The rates of the first three rows count keys that the followers had not applied. Nothing bounds that backlog, or their log.
The second row's single run was the best overall, probably because applying on the loop also delayed the acknowledgements,
as it did, too late, in the first row. I chose the explicit bound.

It has a price. The slower follower of a group falls behind in its log. When the faster one then waits for a checkpoint, a commit waits
for the slower one to catch up, and the slowest transaction of a load took 2.8-5.4 s instead of 1.7. Letting the leader wait for its
slowest follower would avoid that, but one slow disk would then slow all of its groups. That was not built.

A recovering replica never holds an acknowledgement, because its group tolerates no other failure until it is trusted. With one
replica down, a group commits at the rate at which its remaining follower applies. A follower that was slowed must first catch up, and
needs a snapshot if it has fallen behind the leader's log.

With all changes, 100 million keys took 135 s, and the next 30 s of `jobqueue` had 34,450 txn/s.

## Review

An independent review found two bugs. Each has a test that failed first.

| bug | fix |
| --- | --- |
| A restarted follower held every acknowledgement from when it was trusted until it had applied its whole log. If another replica failed then, the group committed nothing. | That backlog holds acknowledgements only if it grows. |
| Very small carried items and their index entries exceeded the threshold of the next checkpoint, so checkpoints never paused. | They are limited to a third of the store's share. |

The simulator had never applied a backlog outside the loop, and now draws that threshold. This changes the run of every seed.

## Together

In turn on an otherwise idle machine, with 30 million keys:

| | ffa3f11 | c104274 |
| --- | --- | --- |
| keys/s | 348,000, 589,000, 571,000 | 848,000, 812,000, 765,000 |
| the slowest transaction, s | 3.2, 5.3, 6.0 | 3.3, 3.5, 4.4 |
| the next 8 s of `jobqueue`, txn/s | 28,793, 12,546, 12,510 | 35,041, 25,975, 33,096 |
| peak RSS of any node, MiB | 3,292, 3,559, 3,536 | 3,013, 2,967, 2,968 |

Filling 16 million untagged keys with 8 writers did not gain: 37, 30 and 36 s before, and 36, 35 and 38 s after. With
`--memory-limit 128MiB`, the slowest transaction of a load took 38 s instead of 19 (one run each).

Two failovers at 36,000 txn/s on a slow host never drained their backlog, and I suspected the held acknowledgements. In three pairs of runs
in turn, both commits drained it within 3 s, and both had later half seconds above 25 ms: up to 41 ms before, and 53 ms after.
The cause of those two runs is therefore likely the host, but that is not proved.

## What did not work

Checkpoints, flushes and compactions are 6-11% of `claim`. Of the flushed bytes, 53% are undo chunks, 24% carried items and 13%
secondary outcomes, all of which expire within seconds, and compactions rewrite 62% of them.

| change | result |
| --- | --- |
| Tables also end after the manifest's one-byte key | Compactions still wrote 64% of the flushed bytes. A new undo table holds the deletion of the previous one, so they overlap. |
| Pebble's blob files for values from 16 KiB | `claim`: the engine's share went from 6.5% to 7.8%. Puts of 100 kB: 219 against 160 MB/s, with as much disk per byte. Not taken: it changes the disk format, and job records have at most 10 kB. |
| That, and a log retention of 2 GiB | `claim`: 4.3%. Not taken: it doubles the log on disk and what a restart applies. |

## What remains

- Random keys load at 200,000-400,000 keys/s. A fifth of that profile is the ordered index, and a tenth is the sampled reads of blind writes.
- Compactions run at a low priority, so a load leaves debt: 13 GB after 100 million keys in one run, before the last three changes.
