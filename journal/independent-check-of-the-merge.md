# Independent check of the merge

The merge of the release 6de2e5db with the queue service, splits and tenants had never run on real processes under faults.
This model-written check used none of the project's own checkers, and its author wrote none of the code.
All runs shared 32 CPUs with other tests, at load averages of 50 to 280, so they say nothing about speed.

**Result.** It found a crash of all nodes, an outage in every rolling upgrade, and two false alarms of `primakv bench`. All are fixed.
No recorded history shows a lost write or a wrong answer. The three documented losses of the release remain.

## Finds

| find | trigger | in the release | fix |
| --- | --- | --- | --- |
| Every node panics, also after its restart. | One node is killed while the queue service runs claims without a tenant. The client inside a node has no event loop, and `listRelatedShards` used it. | no | 5d96bf03 |
| A rolling upgrade never ends. | Beside a metadata leader of the release, an upgraded node is `blocked (oracle)` from 4 s after its start, and `/readyz` answers 503. | no | a373b856 |
| `bench jobqueue --gateway` reports a false violation. | A restart releases a claim, and the verification ignores `UncountedClaims`. | not run | e5b95b68 |
| The same with unary calls. | A broken connection counted as a commit that had no effect. | yes, 1 of 2 runs | e5b95b68 |

After the last fix, three modes of that benchmark each passed one run through 15 restarts.

## Promises and their checks

| promise | check |
| --- | --- |
| P1, P4 | All reports of an outcome agree, also for raced, repeated, late and abandoned commits and aborts. The opposite request is refused. |
| P2, P3, P7 | A serial replay of all reads and scans, real-time order, dependency cycles, and a final scan without each node. |
| P5, P6 | No lock remains. 200 resolvers cause no conflict. Every shard commits within a minute after a fault ends. |
| Watches | None misses its event. |
| Job queue | Each job finishes once or is dead. Indexes, counters and attempts agree with the records and the deliveries. |
| Queue service | HTTP workers and the pools of Go, Python and Node.js share one queue with fair claims, and the pools are killed and paused. The `writes` of an enqueue or a completion apply once, and those of a refused completion never. No lease is delivered twice, and no older lease completes. Delays, pauses, running limits, attempt limits, cancellations, redrives and counts hold. The queue drains. |
| Expiry, `DeleteRange` | No key expires early, stays for a minute, reappears, or loses a rewrite, also after an abandoned commit. A range deletion spares its neighbors. |
| Splits | All of the above holds during them, and the last one finishes. |
| Backups | Each restored backup equals the history at its snapshot. The release restores those from before the finalization. |
| Upgrade and rollback | For half of a run, each start of a node changes its release, and two of four client processes are built against the old one. The finalization then runs under faults. |
| `recover` | Without `--accept-data-loss`, it loses nothing, even if it is interrupted, raced and repeated. |

## Recorded histories

Every run is listed. Clusters have 3 nodes unless stated. From 920004 on, all runs have splits. Runs with a job count also check the queue service, expiry and range deletions.
"Mixed faults" are drawn from kills, pauses, one-way cuts, delays, resets, wiped disks, old copies, crash loops and killed clients, of which some overlap.

| seed | commit | faults and setup | attempts | commits | rounds | splits | jobs | result |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | --- |
| 920001 | 395103a4 | self-test without read validation | 9,649 | 5,716 | 0 | | | 287 violations, as required |
| 920002 | 395103a4 | mixed faults, splits, queue service | | | 1 | 2 | | **the panic** |
| 920003 | 395103a4 | mixed faults, both releases | 98,321 | 63,959 | 7 | | | **the blocked node** |
| 920004 | a373b856 | mixed faults, backups | 58,081 | 36,385 | 19 | 23 | | checker error A; a first start met a used port |
| 920005 | 94af265a | 4 nodes, 8 recoveries | 84,000 | 54,171 | 13 | 20 | | checker error A |
| 920006 | a373b856 | mixed faults, upgrade, backups | 117,724 | 77,460 | 33 | 16 | | checker error A |
| 920007 | 6c8f6e62 | mixed faults, backups | 25,326 | 15,626 | 15 | 11 | 1,437 | checker error A |
| 920008 | 6c8f6e62 | TLS, 4 nodes, kills, pauses, lost disks, backups | 44,014 | 29,452 | 21 | 14 | 2,537 | pass |
| 920009 | 10b72546 | 4 nodes, replaced nodes | 35,348 | 22,189 | 26 | 21 | 1,817 | pass |
| 920010 | 10b72546 | upgrade, recoveries | | | | | | checker error B; history not checked |
| 920011 | d0c6d981 | upgrade, 11 recoveries | 60,728 | 42,214 | 18 | 9 | 1,222 | pass |
| 920012 | d0c6d981 | from 1 shard, crash loops, lost disks beside a lagging node | 66,337 | 29,244 | 21 | 42 | 4,502 | pass |
| 920013 | d0c6d981 | power losses, hung disks | 45,379 | 30,863 | 24 | 13 | 2,566 | pass |
| 920014 | d0c6d981 | 5 nodes, mixed faults, backups | 40,456 | 21,777 | 25 | 20 | 2,152 | pass |
| 920015 | d0c6d981 | 300 light clients, cuts, kills, pauses | 111,386 | 38,278 | 23 | 10 | 825 | pass |
| 920016 | 77ca0e10 | 4 nodes, 600,000 keys, mixed faults | 40,211 | 23,087 | 29 | 13 | 2,231 | pass |
| 920017 | 5c9e74f9 | upgrade from c4ec086, mixed faults, backups | 77,000 | 54,050 | 39 | 12 | 2,107 | pass |
| 920018 | 11cd41f7 | 400 callers without think time, kills, lost disks, 1 recovery | 367,785 | 134,323 | 15 | 8 | 4,970 | pass |
| 920019 | bafc1b3a | mixed faults, upgrade, backups | 66,073 | 46,566 | 36 | 13 | 1,304 | pass |
| 920020 | bafc1b3a | as 920018, 2 recoveries | 390,123 | 142,281 | 13 | 13 | 4,864 | pass |
| 920021 | bafc1b3a | 5 nodes, 12 recoveries | 57,890 | 39,585 | 14 | 17 | 2,538 | pass |
| 920022 | bafc1b3a | as 920008, 150,000 keys | 136,910 | 80,129 | 21 | 17 | 3,702 | pass |
| 920023 | d2108d4a | mixed faults, backups | 79,153 | 53,714 | 32 | 19 | 3,095 | pass |
| 920024 | 2c8f2645 | 2,843 cancellations, cuts, kills, pauses | 121,481 | 90,659 | 20 | 9 | 11,582 | pass |
| 920025 | 120ad008 | kills, cuts, lost disks, recoveries, backups | 43,751 | 30,735 | 21 | 12 | 2,132 | pass |
| 920026 | ca7e4363 | 112 callers, kills, cuts, pauses, lost disks | 232,370 | 115,493 | 15 | 9 | 2,405 | pass |

- **Error A.** The checker forbade any `ErrConflict` beside its resolvers, but the manual permits one after a split. That one error is now exempt. Those runs had no other violation.
- **Error B.** After a recovery to one node, `.ready` of `status` is true before the replacements have joined. The checker then restarted the only replica, which is a known outage.
  It now also waits for three replicas of each group.
- In 920013, 920018 and 920024, five jobs in all died without a recorded delivery. The pools were killed in those runs, so that is permitted; the cause of each was not traced.

## Scripts of the release's bugs

Each script reproduces one bug of c4ec086. The only adaptation was `--confirm-destroyed`, where a scenario destroys its lost nodes or expects the recovery to succeed.

| scripts | commit | pass | bug shows | harness error |
| --- | --- | ---: | ---: | ---: |
| 54 of losses, wrong answers and crashes | 395103a4 | 49 | 3 | 2 |
| the same | bafc1b3a | 48 | 2 | 4 |
| 52 of outages, memory and smaller promises | 94af265a | 51 | 1 | 0 |
| the same without the three longest | d2108d4a | 49 | 0 | 0 |

| script | what happened |
| --- | --- |
| A dead job is deleted before its release. | It shows in both runs, and is a known issue. |
| A lost majority acknowledges writes. | It shows in both runs, after a false `--confirm-destroyed`. |
| A restored follower elects a lagging leader. | It shows in the first run only. It is a race, and still a known issue. |
| Each shard keeps the index of its largest load. | The peak was 269 MiB at a limit of 256 MiB, at a load average of 200. The idle heap was 56 MiB, so the leak has not returned. It was 184 MiB at d0c6d981. Two runs at 10b72546 and one of the release were cut off after 170 s, at 172, 179 and 217 MiB. |
| A lost one-phase commit is below the reported range. | Its precondition failed in 5 of 5 runs, because a light client's commit now goes through its proxy. It passes with the proxy turned off. |
| An aborted transaction closes an intact shard. | In 3 of 6 runs, the transaction committed before the abort, probably through its proxy. The other three pass. |
| A restored oracle reissues timestamps. | CRIU was missing in the first run. It passes at d0c6d981 and bafc1b3a. |
| An upgrade ignores the restart marker. | A build failed once. The repetition passes. |
| A restored leader acknowledges a fork. | In one trial at bafc1b3a, QEMU spun until it was ended, as in the check of the release. The cause is unknown. Three trials pass at 2c8f2645. |

Of eight scripts for the queue service, two still show a cost at 77ca0e10: listing 5 dead jobs beside 300,000 takes 0.7 s, and two attempts of a large job write 14 times its payload.
In a third, three nodes with 128 shards and 200 idle queues ran on saturated CPUs, and none answered `status` within 2 s. The cost of idle queues is a known issue. The other five pass.

## Single scenarios

Each ran once, at a commit from a373b856 to 11cd41f7, and showed no violation.

- Before the finalization, each feature of version 6 is refused, as is a backup of format 2, and a rollback still works.
- The release's `bench jobqueue` runs through three upgrades and two rollbacks without a failed transaction. With `--gateway`, it raises its false alarm, as it does without an upgrade.
- Claims without a tenant find the ready, delayed and stalled jobs of the release's Go package, and those of its example producers, also after splits and after a restore.
- A token reaches no key, job, lease, transaction or read token of another. Revocations outlast a wiped disk and a restart of all nodes.
- 40 long polls return within 0.1 s of their job after a split, a kill, a pause and a recovery.
- Nine recoveries with an accepted loss, on 3 to 5 nodes, from a node that had missed splits or had died during one: keys from before and after the loss are intact, and old and new clients agree.
  Four more were interrupted by a closed pipe, and waited for a repetition as documented.
- A backup, a restore of a stream and a range deletion each outlast a kill. A truncated stream keeps the cluster closed until a rerun. Expiry works after a restore.
- A queue on full disks refuses enqueues and a split, drains, and accepts enqueues again.
- No flag, metric, field of `status --json` or exported Go declaration of the release is gone.

## Changed tests

The diff of each replaced test was read. Four had become weaker, and all four are restored:

| test | weakness | restored by |
| --- | --- | --- |
| `TestReclaimRunsBesideTwelveCompactionsThatDoNotFit` | A changed setup hid a regression. | 3c86d5ef |
| `TestMovesUnder*` | The leadership could return after the longest cooldown, instead of within a minute. Seeds 3 and 31 needed that. | 031063fc |
| `TestRollingUpgrade` | It no longer started from version 4. | c0ab08d4 |
| `TestContentionScripts/inserts` | It had no absolute rate. | b009f6e3 |

## Not covered

More than 5 nodes, and over 4,400 attempts per second. Clock skew and jumps. Network faults with TLS. An accepted loss in a recorded history, or beside the queue service.
Quotas, the shares of fair claims, and the queue service's streams outside the benchmark. The deployment files. Commits after the last one in the tables.
