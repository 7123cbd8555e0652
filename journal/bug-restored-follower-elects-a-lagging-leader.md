# A restored follower elects a lagging leader (narrowed, and open)

**Found by** an independent tester (a model) of suspected bugs, with one node in a QEMU virtual machine.

**How it shows.** Node C is cut off. Node V is snapshotted, and commits a write with the leader A. A dies, V is restored, and C reconnects. V and C elect a leader without the write.

**Cause.** A clock could lose 2 s against a peer's before that counted as an interruption.

**Narrowed.** A message's delay only lowers the time that a peer expects, so the tolerance has to cover only drift. It is now 100 ms plus 1% of the time since the last contact, and at most 2 s.
The tester's scenario with a restore after 0.3 s lost the write before, and now waits for A. If V also leads a group, [its followers](leader-rollback.md) end the trust in all of its replicas, however short the restore.

**Cost.** A virtual machine whose clock stops for over 100 ms, as it may in a live migration, passes on its leaderships and catches up once.

**What remains.** The tester's own scenario restores V after 40 ms, and still loses the write. So does a restore within 2 s that moves the clock to the present, which looks like a pause.
That of a process from which C has never heard is [fixed](bug-unheard-process-loses-any-time.md). A lower tolerance would only move the bound, and would interrupt healthy nodes while NTP slews a clock.

## Proof

Let run 1 be the one above, with a restore after a time t. In run 2 there is no snapshot and no write: A dies at the instant of the snapshot, and V does not run for t, while its clock does what the restore does to it.

1. V has the same memory, disk and clock in both runs, because the restore has removed all that happened during t.
2. C has received nothing during t in either run, so it is the same too. A is silent afterward in both.
3. V and C therefore exchange the same messages, and elect a leader in both runs or in neither.
4. Run 2 is one crash beside a short stall, or a small error of a clock. If it must serve, run 1 serves without the write.

The only freedom is the t from which run 2 need not serve. At 0, no failover is possible, since any follower may lack the leader's last entry. Waiting for all three replicas at each commit makes C current, but then
no write survives a slow node. Evidence from outside the three nodes does separate the runs: the generation in `/dev/vmclock0`, which the server reads if it exists. The client that got the acknowledgement has evidence too,
but it may never send another request.

**Tests.** `TestFollowerThatHasLostAFractionOfASecondElectsNoLaggingLeader` failed before. `TestFollowerWhoseRestoreNoClockShowsElectsNoLaggingLeader` is an expected failure.

## The proof for every rule of acknowledgement

An independent tester (a model) objected that the proof assumes that any majority acknowledges a write at once. That is right, and without the assumption it gives a bound instead of an impossibility.

Let T be the longest restore that the nodes treat like no restore: 2 s if the clock jumps, because a shorter pause must not end the trust. Cut C off, snapshot V, and send a write, all at one instant.

1. Suppose that A acknowledges the write, or shows it to a read, after a time t below T. Kill A at that moment, restore V and reconnect C. This is run 1.
2. Steps 1 to 3 above use nothing of what A and V did during t, so they hold for any protocol. Run 2 is a crash beside a stall below T, and must serve. The write is lost.
3. A safe protocol therefore holds the write until C has answered or T has passed. A cannot tell a cut link from a crash of C, or from a delay, so it must do so in those cases too.

So one of three must go: safety under this restore, a failover beside a stall of up to T, or writes that do not wait up to T for a failed or slow follower. A smaller T only trades the third for the second.
Sequence numbers do not change that: C has heard nothing since the snapshot, so it has none to compare.

## The attempt

A prototype met the bound with one rule, in place of the tester's wait after a demotion: a leader applies an entry once all voters have it, or 2.1 s after its commit. Both cases of the expected failure then kept the write, which took 2.1 s.
The simulator's latency tests, on three nodes with one seed, showed the price. Their p99 is 46 ms without a fault, and they require at most twice that once the cluster has adapted.

| fault of one node | with the prototype |
| --- | --- |
| short pauses | p99 of 225 to 360 ms |
| long pauses | p99 of 440 ms |
| slow syncs, a hung sync, packet loss | transactions fail or do not finish within the test |
| a crash or a power loss | the same, where the tests require normal latency after 0.2 s and 1 s |

The prototype was not tuned, and on 6 and 12 nodes it failed some of those tests before their fault. But step 3 makes the wait itself unavoidable, and a transaction needs several writes in sequence, on shards of which any may have the slow replica.

**Decision.** It is not shipped. It would turn every crash of any node into seconds without a commit on its shards, and let the slowest disk set the latency of the cluster, against the documented behavior beside a slow node.
The fault that it covers needs a cut link, a crash and a restore of a running machine within 2 s of its snapshot, on a hypervisor that does not announce it.

## Verdict of an independent reviewer (a model)

**A trade-off.** The bound holds for every rule of acknowledgement, and the prototype shows that a fix exists. It would break the promise that a slow or crashed follower does not delay commits.
