# Where the time went on the fleet, before the merge

6de2e5db is the release of cluster version 5, and 951f97ec the unreleased line with the queue service. Both are parents of the present code, which has not run on the fleet.
`floorkv`, a minimal program outside this repository, gives the limit.

## The fleet

Three questions needed many machines. Does the release still carry 400,000 txn/s on 48 nodes? Does 951f97ec recover from faults on the same hosts? Do packets cost so much that no rewrite can help?

- **No.** The release achieved 393,000 txn/s without a fault, and failed 856,000 transactions in 120 s.
- **Yes, but not without failures.** 951f97ec returned to the full rate after a crash of all nodes, and the release did not. Both failed about 1.5 million transactions in a partition.
- **No.** `floorkv` ran the same protocol for 43 µs per transaction, a tenth of the release's cost.

48 servers in three zones and 24 generators, each a virtual machine with 8 AMD EPYC cores, held 128 shards and 2 billion keys, without TLS and with `--memory-limit 16GiB`.
The three programs ran on the same machines, one after another. **Every figure is one run.**
The idle round trip was about 2 ms, through a tunnel that uses the machines' CPUs. Disks of 24 GB capped a node's version memory at 2.65 GB.

**The limit is measured, not computed.** `floorkv` runs the same protocol, keys and mix, with synced logs on three replicas and confirmed reads.
It has no failure handling, abandoned commits or resident keys. Those add an estimated 12 to 32 µs, and cold storage 25 to 30, for which 951f97ec needs 42 to 61.

| 400,000 txn/s offered, no fault | 6de2e5db | 951f97ec | limit |
| --- | --- | --- | --- |
| achieved, seconds 40 to 118 | 393,000 | 401,000 | 400,000, for 30 s after 70 |
| µs per transaction in the nodes; over the limit | 419; **9.7 times** | 324; 7.5 times | 43 |
| in the generators | 185 | 155 | 27 |
| on the servers' machines, with the tunnel | 582 | 472 | 197 |
| TCP segments per transaction, with the tunnel's | 11.9 | 10.6 | 10.7, of which 2.7 are its own |
| p50, ms | 119 | 46 | 32 |
| p99 of the median generator; of the worst, ms | 610; 11,600 | 176; 12,600 | 147 for all; 250 |
| failed in the first 120 s: on the worst generator; on the other 23 | 313,000; 543,000 | 139,000; 7,700 | 0 |
| servers computing (user time) | 34% | 27% | 4% |
| in the kernel, which includes sending | 27% | 24% | 17% |
| idle during disk requests | 2% | 2% | 1% |
| withheld by their hosts | 9% | 8% | 7% |
| idle otherwise | 28% | 40% | 71% |
| a runnable thread had no CPU | 37% | 28% | 12% |
| a server's disk: busy, written | 41%, 80 MB/s | 29%, 56 MB/s | 12%, 23 MB/s |
| a write at its leader: the median shard; the slowest, ms | 11; 85 | 7; 38 | |

The schedule is fixed, so this phase has no tail of machines. The worst generator lost 4.4 to 4.7 of its 8 cores to its host during the product's runs. No generator lost over 2.4 during `floorkv`'s.

| other phases | 6de2e5db | 951f97ec |
| --- | --- | --- |
| load of 2 billion keys: half, 90% and all generators finished | 239, 246, 263 s | 228, 240, 269 s |
| its estimated limit: 12.5 GB per node at the 269 MB/s that disks reached at 32% busy | 46 s | 46 s |
| servers up to the 90%: user, kernel, disk, withheld, idle | 37, 19, 1, 8, 35% | 40, 17, 2, 5, 35% |
| a zone is cut off for 20 s: failed until second 200 | **1.48 million** | **1.53 million** |
| all nodes are killed, and start 3 s later: failed | **4.44 million** | **1.71 million** |
| the rate and p50 from 70 to 80 s after that | 300,000; 3.3 s: **no recovery** | 402,000; 51 ms |
| closed loop of 98,304 workers for 30 s | not run | 451,000, swinging from 370,000 to 594,000 |

The queue verified in every run, and no lock stayed. Histories of 396,638 and 493,940 transactions beside the faults had no anomaly.
The first history's final check of readiness failed, because the nodes had already been stopped for the next run.

**Why the last ones were last.** The last generator of the load, and the three servers that delayed it most, had lost CPU time to their hosts.
In the faults, a few event loops with two or three leaders were saturated on half-idle machines, and load control refused their callers ([below](#why-the-fleet-waited-with-idle-cpus)).

### The limit at other shapes

These runs have a retention of 5 s, and lasted 15 s after 15. Segments are the program's own.

| `floorkv` | achieved | server + client µs | segments | p50, p99 ms |
| --- | ---: | --- | ---: | --- |
| 48 nodes, tick of 2 ms, scattered replicas instead of copysets | 400,000 | 45 + 26 | 3.2 | 35, 121 |
| 48 nodes, tick of 4 ms | 400,000 | 33 + 20 | 1.5 | 41, 139 |
| 48 nodes of one thread, 1,000,000 offered | 997,000 | 28 + 18 | 0.9 | 51, 4,063 |
| 384 nodes | 400,000 | 104 + 35 | 5.8 | 61, 225 |
| 384 nodes, 1,000,000 offered | 997,000 | 54 + 22 | 1.8 | 68, 655 |
| 384 nodes, 1,600,000 offered, generators of two threads | 625,000 | | | It collapsed, and its verification failed. It has no load control. |

At 400,000 txn/s on 384 nodes, 4a1791b needed 551 µs, and 951f97ec 350 to 400 with TLS, on other hosts. 6de2e5db has not run there.

## Why the fleet waited with idle CPUs

Figures are from one run of 951f97ec. Parentheses after a machine give its stolen cores, of 8. Healthy generators are all but 6, 16 and 17.

**A few saturated event loops set the rate, and load control turned their queues into refusals.** A leader needs about 0.35 cores of loop time (four profiles). `assignLoops` (`internal/multiraft/assignment.go`, also in the release) fixes four shard loops per server at startup, so 50-58 of 128 leaders share one. Three leaders exceed a loop; two do on a slow host. Assignments are not logged; they were reconstructed from the code and elections.

### Partition (high confidence)

| seconds | event | failed |
| --- | --- | ---: |
| 125 | Zone c's leaderships have moved, avoiding low-rated servers. Three loops get three each: server 6 (1.5), shards 21, 72, 126; server 26 (0.3), shards 30, 75, 121; server 28 (0.3), shards 22, 73, 120. | 0 |
| 129-142 | After 5 s of queue growth, `trend.getMaxWait` falls from 9 s to 0.31 s. | 357,000 |
| 142-152 | Zone c is back, but its ratings need 10 s to decay. No leader returns to it. | 718,000 |
| 152-194 | Retries saturate two-leader loops on servers 4, 38, 39 and 41 (0.2-0.5; medium confidence). | 450,000 |

The eight shards with the most wait-queue turns were all among those nine. Commits plus failures equalled 400,054 per second: the missing rate is the failures.

**At least 97% of the failures on healthy generators were early refusals:** at most 28,000 of 1.35 million waited 9 s, and the histograms spike at 0.34 s. Each refusal prolongs shedding, and the benchmark retries after 0.1-1 s and counts every failure.

### Crash (medium confidence)

- **200-208:** no service; 2.8 million transactions queue.
- **205-216:** 334 elections. The restart erased the ratings, so slow hosts lead again.
- **208-240:** nearly all workers are blocked (Little's law). Only 1.15 million extra transactions commit; 0.92 million fail. Until 230, shards 7 and 103 on server 10 (0.3) and 22 and 118 on server 15 (0.6) commit 2,200-2,470 per second, against a median of 2,960. Both pairs share a loop; shared loops had 22 ms of write latency against 12.
- **228-249:** servers 20 (3.2) and 39 (3.0) are rated fit, regain three shards each, and lose them 10-14 s later. Failures peak at 70,000 per second.

On healthy generators, at most 122,000 of 1.51 million failures were timeouts; the rest were early refusals.

**The logs partly confirm a feedback loop, in which load causes an eviction that overloads the next host.** Nine of 14 evictions after the crash hit servers with under one stolen core. Shard 55 moved from server 10 to 24 to 34; each recipient was evicted 3 s later. Shard 25 moved twice from server 2 (0.5) to 29 (2.6). But 951f97ec recovered, and failures preceded the partition's first eviction.

### Closed loop (mechanism likely, shard undecided)

The initial 590,000 lasted while workers accumulated on slow shards. At the minimum, p50 was 49 ms, and 4.7% of the transactions took 64% of the workers' time. The rate returned after the evictions of server 2 (shards 25 and 121 on one loop) and server 29 (2.8), 2 s apart. Shard 25's followers were servers 29 and 39 (5.1). No metrics were saved.

### Without a fault

- **Elections (certain):** all 37 were deliberate transfers; 35 followed seven evictions or the returns from evictions.
- **Expirations (high confidence):** the benchmark abandons 3,900 commits per second, and each locked shard counts one. The fleet had 2.5 per abandoned commit; locally 2.4, and none with `--abandon 0`.
- **Turns (undecided):** they are reruns of 1.1% of the transactions, uniform over the shards. Leaders counted only 758 conflicts per second, so clients probably detect the rest (`Txn.predictConflict`). Locally the share was under 0.05%.

### Bulk load (medium confidence)

Each of 384 workers waits for one shard; 1.5% of the transactions took 37% of their time. Any replica's flush stall throttles its shard (`getLargeWritePressure`). All 48 servers had memtable stalls, at 269 MB/s with disks 32% busy.

**The last machines lacked CPU.** Servers 10, 15 and 29 (1.7-1.9) had 32 of 43 "blocked" verdicts. Generator 6 (3.3) finished its fixed share at 269 s, the others by 245. It also had 95% of the failures before the partition.

### Disks (high confidence, except for the load)

`diskspace.GetVersionLimit` capped version memory at 2.65 GB, **while the gauge reported 8.25**. Cold reads and eviction cost 8% of server CPU. After the crash only 0.71 GB was used, so the cap was inactive. One server reached the pacing level (46 on the release), whose limit of about 2 GB/s is irrelevant. The cap may have lengthened the load's checkpoint waits of up to 41 s. Use 64 GB next time.

### Changes, by expected effect

Local runs used the trial merge 2670944d, three nodes and an injected delay per request. They show direction only.

1. **One event loop per replica.** Recovery from a crash fell from 18.5, 19 and 18.5 s to 5, 4.5 and 5, for 4-11% more CPU. At half speed a leader then needs 0.7 of a loop (reasoning).
2. **Place leaders by loop capacity.** Transfer only to a node with measured headroom, and persist ratings. Return leaderships to a caught-up zone immediately. Move a replica when two of three hosts are slow.
3. **Refuse only when the predicted wait exceeds the deadline.** With three of 48 shards overloaded, disabling shedding cut failures from 3,839-5,119 to 974-1,568. But the total rate fell, at the end of the fault, to 23-31% of the offered rate, against 41-61%. It cannot replace 1 and 2.
4. **Move apply off the leader's loop:** it is a third of the loop's time.
5. **Benchmark:** exponential backoff, and loader queues per shard with shared work.

No run has shown that these reach zero failures.

### Counters to export, every second

- **Loop:** busy time, queue delay, leaders.
- **Shard:** requests by type, reported pressure, quorum wait.
- **Client, per shard:** limit, waiters, wait time, round trip, shedding state.
- **Benchmark:** failures by cause, shard and first attempt or retry; reruns by cause; busy workers.
- **Node:** rating, transfers by reason, effective memory limits, flush stall seconds.

## One machine

32 AMD EPYC CPUs that ran nothing else. Each cell has three runs that alternated with the other build. All verified, and none had a failure.

| `jobqueue`, 3 nodes on 12 + 4 CPUs, 896 workers, 20 s | txn/s | server µs | client µs | p99 ms |
| --- | --- | --- | --- | --- |
| 16 shards: 6de2e5db | 37,562; 38,176; 36,911 | 275; 273; 281 | 76; 76; 77 | 37; 36; 38 |
| 951f97ec | 51,408; 57,012; 56,639 | 176; 140; 144 | 57; 54; 53 | 33; 28; 27 |
| 128 shards: 6de2e5db | 23,217; 22,811; 22,359 | 470; 481; 488 | 98; 100; 103 | 64; 66; 66 |
| 951f97ec | 36,238; 41,412; 40,547 | 288; 248; 256 | 72; 64; 65 | 47; 42; 44 |
| a second series, 16 shards: 6de2e5db | 34,228; 34,799; 38,972 | 304; 300; 268 | 85; 84; 72 | 42; 40; 36 |
| the untuned `baseline`, 6d36c4d | 35,445; 39,680; 43,974 | 284; 253; 230 | 86; 79; 69 | 41; 36; 34 |
| 128 shards: 6de2e5db | 20,735; 23,450; 24,655 | 528; 469; 445 | 109; 99; 92 | 74; 62; 60 |
| `baseline` | 27,590; 29,224; 32,735 | 386; 366; 325 | 100; 95; 86 | 50; 48; 43 |

**The release is slower than `baseline`, the first commit that ran the main job.**

| `peers jobs`, 4 + 4 CPUs, jobs/s | PrimaKV | RabbitMQ in the same runs |
| --- | --- | --- |
| single jobs: 6de2e5db | 5,042; 3,855; 4,434 | 5,839; 4,593; 5,690 |
| 951f97ec | 11,914; 16,605; 13,964 | 5,652; 6,056; 5,143 |
| batches of 100: 6de2e5db | 27,170; 20,449; 25,906 | 36,820; 30,338; 36,431 |
| 951f97ec | 24,739; 33,567; 32,640 | 39,169; 32,660; 33,710 |

RabbitMQ does not confirm a completion, and deletes the job. PrimaKV commits three transactions, and keeps it.
