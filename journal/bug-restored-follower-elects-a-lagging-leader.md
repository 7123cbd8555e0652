# A restored follower elects a lagging leader (narrowed, and open)

**Found by** an independent tester (a model) of suspected bugs, with one node in a QEMU virtual machine.

**How it shows.** Node C is cut off. Node V is snapshotted, and commits a write with the leader A. A dies, V is restored, and C reconnects. V and C elect a leader without the write.

**Cause.** A clock could lose 2 s against a peer's before that counted as an interruption.

**Narrowed.** A message's delay only lowers the time that a peer expects, so the tolerance has to cover only drift. It is now 100 ms plus 1% of the time since the last contact, and at most 2 s.
The tester's scenario with a restore after 0.3 s lost the write before, and now waits for A. If V also leads a group, [its followers](leader-rollback.md) end the trust in all of its replicas, however short the restore.

**Cost.** A virtual machine whose clock stops for over 100 ms, as it may in a live migration, passes on its leaderships and catches up once.

**What remains.** The tester's own scenario restores V after 40 ms, and still loses the write. So does a restore within 2 s that moves the clock to the present, which looks like a pause,
and one of a process from which C has never heard. A lower tolerance would only move the bound, and would interrupt healthy nodes while NTP slews a clock.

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

## An independent reading

An independent tester (a model) accepted the proof's steps, but not its conclusion. It assumes that a write is acknowledged at once by any majority. Two things are left to try, both only reasoned:

- Acknowledge a write once all current voters have it. After a demotion, wait 2 s and confirm again before acknowledging with two. A harmful restore then loses enough time to be
  detected, or knows of the demotion. Every write would wait for the slowest voter.
- If the lagging node has heard the restored one after its snapshot, sequence numbers could reveal the restore.
