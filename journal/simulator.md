# The simulator: bugs, coverage and mutation check

## Bugs

All four are in the interaction of replica moves with a single lost or old disk. None was found in
the transaction protocol. Seed numbers change with every commit that changes a message.

1. **A removed replica was deleted too early** (no leader, for good; 2 of the first 6,000 seeds). It
   deleted itself once it had applied its removal. The others had not heard that the entry was
   committed and still counted four voters, of which one was deleted and one wiped. Now it waits for
   a durable proof from every desired node. The cost: its data stays while one of those is down.
2. **A removed replica with the longest log blocked elections** (reasoned from 1, then reproduced). It
   rejects every candidate and cannot campaign. Its rejection now names its last committed entry, from
   which the candidate learns the new configuration.
3. **A deleted replica abstained** (two leaders in one term, diverged replicas, and in another seed a
   timestamp that fell). Voters {1,2,3} moved on while 2 was stalled. Then 1 returned on an old copy,
   and 1 and 2 won with the abstention of 3, which had deleted its replica. The quorum rule tolerates
   one loss, and the deletion was a second. A removed replica now leaves a durable tombstone and stays
   silent. The abstention for earlier incarnations is gone too: the entry that adds the next one
   carries a commit index above the removal, so any candidate that can win has applied it.
4. **An election ignored the next configuration** (committed entries lost; reasoned from 3, then
   reproduced). Three of {1,2,3,4} share two voters with each of its majorities, but only one with the
   majority {1,4} of {1,2,4}, which may already be committing. The same holds for {1,2} and {1,2,4}.
   A quorum with restarted voters must now also cover the unapplied change in the candidate's log.

The whole-cluster simulator meets such states once in thousands of seeds, so
`TestMovesUnderRandomFaults` aims dense faults at one moving group. Its first version found nothing
in 600 seeds with the fix for 3 or 4 removed. With cuts at uncommitted changes and isolated nodes, 13
of 1,000 seeds fail without the fixes for 1, 3 and 4, and 0 of 20,000 with them (`-move-seeds 20000`).

## Where the fault model ends

- Any machine may get an empty disk or an old copy, or be lost for good, once the previous machine's loss is
  repaired. Until then such faults hit that same machine. A permanent loss is repaired once the operator has removed
  the node, which it does in half of the cases.
- No machine is lost for good while it is one of two voters, or may have just become one.
- The first node of a growing cluster keeps its disk, and no copy of it is taken, until every group has a voter elsewhere.
- After a permanent loss, the simulated operator adds machines until each replica has a usable node. A
  lost node counts as active, so with 4 live nodes the metadata group waits for a fifth, and with a
  drain only 2 may remain. The first version lacked this and failed 56 of 1,000 seeds as "not ready".
- With one replica gone and another restarted, a group waits by design. After 10 s the operator runs
  `recover` on the nodes that report an unconfirmed replica, and only in runs with a lost machine.
- A tombstone also refuses a vouched copy whose configuration still has the removed replica.

## Losses on several machines

With one damaged machine per run, the simulator could not lose a tombstone with one disk and later rewind another, which
repeated bug 3. [lost-state.md](lost-state.md) has that fix, and the bugs that this extension found.

- **Repair** is read from the nodes' last reports and from the highest replica ID in any message, by the three conditions
  of `docs/architecture.md`. Asking whether the cluster is ready would have been simpler, but skips the interval before a
  promotion, where the first failures were.
- **A directed fault.** The bug needs two replacements, a wipe, an old copy and a partition, in that order, and a run
  lasts 2 to 6 s. `assembleStaleMajority` performs them, only with 5 nodes and the short `ReplaceAfter`.
- **A check of the leaders.** A stale leader without a path to the oracle serves no client, so the history can be clean. Appends
  show each leader's term, last index at its election and commit index, which `checkLeaders` compares. It alone found both
  seeds of the `recover` bug.
- **A wrong guess.** A permanent loss first counted as repaired once no group named the machine. In 1 of 30,000 seeds the
  machine still looked live and became the target of a move. A wiped disk and a restart followed, and the group waited for
  that target, as `docs/operations.md` says. The documented definition never ends such a loss, and the simulator now follows it.

| measure | result |
| --- | --- |
| seeds 7,000,001 to 7,030,000 | none failed; 4,523,507 transactions checked |
| of those, with a loss after that of another machine | 2,965 |
| with a stale majority assembled | 447 |
| with every abstention final at once, as before that fix | 11 of 1,000 fail, 4 of them only in `checkLeaders` |
| CPU seconds for 500 seeds, alternately before and after | 47.0, 50.0, 50.4 and 48.1, 51.1, 47.2 |

### Independent check of the two exclusions

- **One of two voters is lost for good.** That is the loss of a majority, and the tolerance covers only disks that return wiped or
  outdated. The documents implied it only through `primakv_ready`, and `docs/architecture.md` now says it. The exclusion is narrow:
  without it, 5 of seeds 1 to 4,000 draw such a loss, and 3 fail, each for want of a leader.
- **A permanent loss never ends.** That follows the documented conditions, since the node never receives the current map, and the failing
  seed's wait for the target of a move is documented. The exclusion is wider than that seed needs: it also omits every loss after a dead
  machine has been drained and removed. The next section closes this gap.

## Growth, removed machines and retention

- **Growth.** A quarter of the seeds initialize one node, and run twice as long. The other 1 to 4 machines start at once but are cut off
  until a random time, so no fault needs a case for a machine that has never run.
- **Removal.** The operator drains and removes a lost machine in the background, after which any machine may fail again.
- **Retention.** Each transaction has deadlines before which `ErrTxnTooOld` is a violation. They are on a clock that runs at the highest
  rate and adds every jump of any node, so it bounds all of their clocks. An acknowledged pin extends a deadline that has not passed.
  Excusing the error during any fault would have checked little, since faults overlap for most of a run.

No earlier seed could depend on a pin: two retentions were below the 500 ms after which a client sends one, and the third was longer than a run.
There is now a retention of 1.5 s, and a transaction may pause for 4 s.

Seeds 11,000,001 to 11,017,000 and 11,200,001 to 11,260,000 ran as committed. Seeds 11,100,001 to 11,114,000 and 11,300,001 to 11,330,000
ran on a build in which every seed grows, so they replay only there. These failed:

| seeds | cause | change |
| --- | --- | --- |
| 23 of 17,000 | Every address that the operator's client knew was lost for good, one after another. | It gets the current addresses after each loss, as `docs/operations.md` says. |
| 2 of 17,000 (11003496, 11012589) | One of two voters was lost for good, which is outside the tolerance. The exclusion reads reports, and a node has none for 10 ms after a start. | No permanent loss while a member has not reported. |
| 8 of 14,000 that all grow | The restarted only voter awaited a lost node: see [lost-state.md](lost-state.md). | After 10 s, the operator follows the advice of `status`. |
| 1 of 30,000 that all grow (11324109) | `assembleStaleMajority` took its own copy, from an only voter, which is outside the tolerance. The node stopped as documented. | It has the same exclusion. |
| 1 of 30,000 that all grow (11327624) | **A bug:** no leader after one wiped disk. See "A late report shrank a group" in [lost-state.md](lost-state.md). | Placement keeps the third replica. |

With those changes, seeds 11,400,001 to 11,435,000 passed, as did 11,500,001 to 11,515,000 on the build in which every seed grows.
That is too few to show that a failure at 1 in 30,000 is gone; the scripted test is the evidence.

| mutant | seeds that failed, from seed 1 |
| --- | --- |
| the safe point ignores pins | 55 of 600 |
| a pin lasts a quarter of the retention | 44 of 600 |
| a client pins its newest transaction | 14 of 600 |
| half the version retention | 67 of 600 |
| half the outcome retention | 24 of 600 |
| the outcome retention counts from the start timestamp | 12 of 600 |
| a leader sends a snapshot in which it is no voter | 32 of 2,000 |
| the only voter campaigns with an unapplied promotion | 2 of 2,000 |

### Independent check of these changes

No check of a history, of the leaders or of the replicas was weakened, and no timeout grew. A run whose lost machine is removed is checked
more strictly than before, since its operator no longer runs `recover`. Each excluded failure is outside the documented tolerance, but the
operator had three advantages that no failure required.

| change | verdict |
| --- | --- |
| No permanent loss while a member has not reported (11003496, 11012589). | Accepted, from the code: the loss of one of two voters is that of a majority. Neither seed fails on 035c728 with the exclusion reverted, so their diagnosis was not confirmed. It is narrow: 35 of 4,893 draws. |
| No permanent loss of a member of a group that reports one voter. | Accepted, but wider than the tolerance, since the member may still be a learner: 160 of 4,893 draws. `TestRestartedFirstNodeGrowsOnceALostSecondNodeIsRemoved` covers only a loss right after the join. |
| No loss or copy of the first node while it holds an only copy (11324109). | Accepted. The seed replays on 035c728 if every seed grows: the copy is from 7.670 s, and the metadata group's second voter from 7.690 s. `docs/operations.md` forbids that copy, and the node stopped as it says. |
| A new client for the operator after each loss (23 seeds). | **Too wide, narrowed.** Only that client must make progress at the end, so no run required a client to outlive a lost machine. It is now replaced only if every seed address and every node of its map is lost: 7 of 8,000 seeds. |
| `node remove` if the first node is the only voter after 10 s (8 seeds). | Documented, but **too wide, narrowed.** The documents require it only after a restart of that node, and so does the operator now. It does not check that the restart followed the join. |
| Spare machines after a loss. | **Too wide, narrowed.** Removed nodes still raised the metadata group's replica count, so a cluster of 3 got 5 usable nodes at its second loss. |

The draws are from seeds 12,100,001 to 12,112,000 on a build in which every seed grows; 1,822 more were excluded because a report showed two voters.
With the three restrictions, those seeds passed, 3 of them with that `node remove`, as did 12,000,001 to 12,008,000 on the normal build.

## Coverage

15,000 seeds (20,001 to 35,000) passed, at 0.086 CPU seconds each on 8 shared CPUs.

| event | count | seeds |
| --- | --- | --- |
| transactions checked | 2,072,193 | 15,000 |
| histories replayed by timestamp | 12,414 | 12,414 |
| one-phase prewrite committed | 569,497 | 14,356 |
| one-phase prewrite only prepared | 1,755 | 1,348 |
| commit timestamp left to the oracle | 13,810 | 5,163 |
| read served by a deposed leader | 2,247 | 1,054 |
| resumed commit refused as mismatching | 132,436 | 10,144 |
| log record read from disk | 9,542,580 | 14,437 |
| log released after checkpoints | 999,240 | 9,783 |
| snapshot of several chunks | 13,714 | 4,210 |
| replica replaced after losing state | 16,661 | 4,480 |
| machine lost for good (fault drawn) | 10,296 | 3,922 |
| operator vouched for a disk | 3,534 | 1,773 |

Two events needed help. The oracle's fallback never occurred until some reads used a timestamp just
below an issued one. Seeds with a read at a deposed leader rose from 3% to 7% once faults preferred
leaders and an isolated node's peers saw their connections reset. The counter does not separate the
causes of a one-phase fallback, and no run has the 128 concurrent intents of the third cause.

The frame, log and snapshot fuzz tests ran for 30 s each on 4 CPUs (258,719, 611,132 and 68,606
inputs) and found nothing.

## Mutation check

Each rule was removed or weakened alone. "Added" means that no unit test failed until one was written.
The last column is the first failing seed to finish, counted from 1.

| rule | unit test | simulator |
| --- | --- | --- |
| a reply reports only committed state | yes | seed 3 |
| an abort without a record leaves a marker | yes | seed 3 |
| an aborted record answers an abort for any primary | yes | not in 400 |
| the same for a prewrite | yes | not in 400 |
| another primary is refused | yes | seed 1 |
| another digest is refused | yes | seed 5 |
| validation takes the lease at its commit timestamp | yes | seed 8 |
| validation fails on a younger lock | yes | seed 6 |
| validation waits for an older lock | yes | seed 6 |
| validation ignores its own locks | yes | seed 3 |
| validation ignores locks above its commit timestamp | yes | not in 400 |
| an early release is visible to reads | yes | seed 2 |
| the same for scans | yes | seed 1 |
| the same for validation | yes | seed 13 |
| its `Finalize` precedes the requests that it wakes | added | not in 400 |
| a read waits for locks taken after it arrived | yes | not in 400 |
| a new leader moves the oracle past earlier leases | yes | seed 75 |
| no prewrite is answered until then | yes | seed 127 |
| nor a repeated one | yes | seed 391 |
| no read above the lease | yes | seed 40 |
| versions are kept down to the oldest prepared record | added | not in 400 |
| no read below the safe point | yes | seed 38 |
| no prewrite below the safe point | yes | seed 10 |
| the reported floor includes prepared records | yes | seed 10 |
| and released ones | yes | seed 344 |
| records are dropped at the horizon, not the safe point | yes | seed 6 |
| no outcome is inferred below the horizon | yes | seed 19 |
| `Finalize` succeeds there | yes | seed 2 |
| a pending status needs a confirmed leader | yes | seed 466 |
| a read waits for one-phase intents | yes | seed 6 |
| so does a scan | yes | seed 3 |
| so does a validation of keys | yes | seed 6 |
| and of ranges | yes | seed 25 |
| an intent at an equal timestamp counts | added | seed 1026 |
| intents have ascending timestamps | added | seed 1542 |
| a one-phase add below a new version only prepares | yes | not in 2,500 |
| so does a commit at an oracle timestamp | yes | not in 2,500 |
| the commit bound is above served reads | yes | seed 2 |
| above applied commits | yes | seed 60 |
| above earlier leases | yes | seed 126 |
| an inherited lock may commit anywhere above its start | yes | seed 1 |
| a restart is not trusted | yes | seed 9 |
| restarted voters need more than a majority | yes | seed 166 |
| at most one abstention counts | yes | not in 400 |
| an empty replica abstains | yes | not in 400 |
| admission needs a confirmed leader | yes | not in 2,500 |
| trust needs the admission's index | yes | not in 2,500 |
| a replica that lost state gets a new ID | yes | seed 8 |
| a vote needs its pre-vote's nonce | added | not in 400 |
| no pre-vote for a reached term | added | not in 400 |
| a heartbeat commits no conflicting suffix | added | not in 400 |
| a removed replica waits for all proofs (bug 1) | added | not in 400 |
| its rejection names its commit index (bug 2) | added | not in 400 |
| a deleted replica does not abstain (bug 3) | added | not in 2,500 |
| nor does an earlier incarnation (bug 3) | added | not in 2,500 |
| an election covers the next configuration (bug 4) | added | not in 2,500 |

Some mutants cannot change an answer that the checker sees. Validation that heeds later locks and a
late `Finalize` only cost retries. The store keeps the latest value apart from its history, so dropping
versions above a prepared record shows only in a direct read, which its test uses.
