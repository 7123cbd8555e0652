# A fleet stayed overloaded after a fault

**Found by** the [run on 384 nodes](fleet-capacity.md#384-nodes-still-fail-under-faults), and reproduced on one machine.

**Method.** `benchmarks/fleet/fault-sequence.sh`: 216 nodes in three network namespaces, 128 shards, `GOMAXPROCS=2`, `--memory-limit 256MiB`, a million resident keys, and data in memory.
Six generators run the job queue for 240 s, beside a checked history. A zone is cut off from second 30 to 50, 8 nodes per second restart from second 100 to about 140,
and 8 nodes are wiped at second 170. Each generator must have 90% of its rate and no failure in the 10 s before seconds 30, 100, 170 and 240.

All processes shared 12 CPUs of a machine that had other load. The idle nodes alone used 9.4 of them, and the capacity varied between about 1,200 and 2,500 txn/s.

**Causes.** Temporary counters of all messages showed the first three. With 240 nodes and 6,000 txn/s offered, goodput had fallen to 6 txn/s.

| cause | fix | test, and its failure before the fix |
| --- | --- | --- |
| A node suspected any leader after 100 ms, then pinged without a budget and tried relays: up to 38,000 pings per second, beside 1,100 commits. | Nodes suspect by their average latency, as clients do, and share a budget of pings. | `TestNodeDoesNotSuspectTheLeadersOfAnOverloadedCluster`: "Should be zero, but was 30". `TestNodesOfAFleetShareABudgetOfPings`: 843 "is not less than" 64. |
| Each secondary asked for the outcome of each lock every 500 ms: up to 7,300 queries per second. | The interval is 8 times the latest answer's latency, from 0.5 to 2 s. | `TestLiveLocksSendFewQueriesToASlowPrimary`: 5 queries, expected 1. |
| The client window's target was the time in which the cluster starts 512 transactions per node. It rose as the rate fell, to 13 s. | Above 250 ms, it is the time for at most 1,536 transactions. | `TestFleetReturnsToItsLoadAfterAStall`: "client 0 completes 359 txn/s" of 875. |
| A timeout of 1 s discarded every answer of a slow primary, so an expired lock stayed. Found by reading. | The timeout is 5 s. | `TestExpiredLockIsResolvedByASlowPrimary`: 1 lock "after 10 queries". |
| The oracle's skip at a leader change passed for a burst, which lowered the target below a latency that the client did not cause. In the second run below, one generator fell to 1 to 20 txn/s. | A measurement with a skip is discarded. | `TestLeaderChangesStarveNoClientOfASlowCluster`: "the client completes 1 txn/s" of 200. |

The [timeout of the oracle's confirmation](bug-thousands-of-clients-on-few-cpus.md) changed too. The effects of the fixes were not measured separately.

**Runs.** Each row is one run. No history had an anomaly, and every queue verified.

| build | offered txn/s | failed transactions | checks at seconds 30, 100, 170, 240 | checked transactions |
| --- | ---: | ---: | --- | ---: |
| before | 800 | 42,730 | passed, **failed, failed, failed** | 4,176 |
| the first four fixes, beside builds and tests | 2,000 | 151,576 | passed, **failed, failed, failed** | 15,789 |
| the same | 1,200 | 46,522 | **failed**, passed, **failed, failed** | 9,632 |
| all fixes | 800 | 0 | all passed | 6,950 |
| all fixes | 1,200 | 11,985, during the restarts | all passed | 10,130 |

An earlier run of 240 nodes at 3,000 txn/s was overloaded before any fault, and was stopped.

**Not shown.** The run on 384 nodes of separate machines, with its data on disks, was not repeated, nor was 2,000 txn/s with all fixes. The history's own client has contended keys and
a timeout of 2 s, and 1,393 and 2,630 of its transactions failed in the last two runs.

**Failed attempts.** With all nodes in one scheduling group, other load on the CPUs slowed the bulk load from 275,000 to 4,000 keys/s. Each machine of 8 nodes is now a session.
The window's model first charged a quarter of a transaction per 250 ms in progress, and then collapsed with the fix too: the transactions in progress kept growing, presumably because a window
doubles after each second without a completion. The test charges a sixteenth. The counters showed no such doubling on real nodes.

**Cost.** After slow responses, a node needs up to 800 ms to suspect a leader, and a lost `Finalize` can keep a lock with a long TTL for 2 s. In a large cluster, an idle node finds a new leader later.
A cluster of any size that has over 1,536 transactions in progress, with reads and commits above 250 ms on average, throttles its clients. Speed was not measured.
