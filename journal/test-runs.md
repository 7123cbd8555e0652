# Records of test runs

These are from commit c104274, on one AMD EPYC machine with 32 CPUs, except the goodput and the recovery time of `overload`, which
were measured with the later [load control](load-control.md).
[independent-check.md](independent-check.md) lists each run and all findings.

**Simulator.** Seeds 13,000,001 to 13,030,000 pass, with 4.1 million checked transactions, and 7,569 of them start with one
node. Among their rare events were 6,084 losses of state after that of another machine (1,816 after a lost machine's
removal), 24,159 crashes of all nodes, 178,791 installed snapshots, 55,815 unknown outcomes, 5,183 reads served by a deposed
leader, 6,045 reads that only a pin guaranteed and 3,229 one-phase commits that fell back to two phases.

**Fault scenarios.** Seeds 3001 to 3003 of each scenario ended with no violation and no lock left, the slowest
after 35 s. Each ran alone on 8 CPUs, while other tests used the other 24 and the same disk.

| scenario | figure | target | range of 3 seeds |
| --- | --- | --- | --- |
| `resolver-storm` | Raft commands per participant | 1 | 1 |
| | resolvers' p99 | 25 ms | 24, 27 and 116 ms: **missed in two seeds**. On an otherwise idle machine, 12-20 ms in seeds 3001 to 3007. |
| `coordinator-crash` | locks gone after | 3 s | 1.3 s |
| `clock-skew` | checked transactions | | 19,440-24,898 |
| `shard-outage` | p99 of transactions that avoid the shard | unchanged | 34-35 ms, against 38-45 ms before |
| | locks gone after its return | 3 s | 0.1-0.3 s |
| `disk-loss` | a damaged node rejoins after | | 0.2-1.4 s |
| `overload` | goodput, of the peak | 80% | **75%** in one run on a busy machine; 98% with `--clients 16 --duration 10s` |
| | p99 back after | 3 s | 0.5 s |
| | peak memory of a node | bounded | 299 MiB at most |
| `random` | checked transactions | | 26,413-28,854 |

**Black-box check.** 17 histories (seeds 6001 to 6015, 6017 and 6019) pass, with 184 faults and 2,336,009 attempts, of which
792,562 committed. Eight ran with `--memory-limit 128MiB`, and two of those with `-race` builds of the nodes.

**Data races.** `go test -race ./...` passes. The node processes of `blackbox` and `e2e` are normal builds there.

**Kills during a bulk load.** Two of three nodes with 8 shards were killed and restarted in turn during `primakv bench load`.
Each load verified, a scan counted every key, and the cluster was ready within 15 s of each restart.

| `--memory-limit` | keys | keys per second | peak RSS of the nodes |
| --- | ---: | ---: | --- |
| 1GiB | 12 million | 404,669 | 675-840 MiB |
| 256MiB | 8 million | 311,288 | 225-230 MiB |
| 128MiB | 8 million | 94,815 | 149-173 MiB: **above the limit**. The slowest transaction took 44 s. |

## Not remeasured

These results precede the latest changes to elections, lost disks, the log, checkpoints and the followers' apply path.

- **Missed targets.** Among seeds 1001 to 1020, one `overload` run had a goodput of **79.7%**. On a busy machine the goodput
  was 72-130%. On overloaded CPUs, the p99 of `shard-outage` **tripled** in two of seeds 2001 to 2005.
- **Noise in `overload`.** Offering three times the peak takes the generator 1.0 to 1.4 of the 8 CPUs even if every call is
  refused at once. Repeating the measurement of the peak alone gives 86-105% of it.
- **Power loss.** Three nodes on separate machines with 2 cores lost power four times under load: twice one
  node and twice all. No acknowledged commit was lost, among 343,229 `claim` transactions and a history of
  234,321. After the loss of all nodes, commits resumed within 9 and 13 s, a restart after 2 s included.
  [fleet.md](fleet.md) has the same for 128 machines.
