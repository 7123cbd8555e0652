# Replicas that lost state

This entry keeps the terms and test names of its time. [single-node-cluster.md](single-node-cluster.md), [restart-marker.md](restart-marker.md) and
[joint-consensus.md](joint-consensus.md) describe what has changed since.

## Problem

Raft assumes that a replica remembers its votes and the entries that it acknowledged. A node that
restarts on an empty disk or an old copy breaks that assumption and cannot tell that it does. With
three voters, one such node and one lagging node form a majority that lacks committed entries. The
Raft library also panics if a heartbeat's commit index exceeds the last index.

## Options

- Trust every restart: loses committed entries, as above.
- Give every restarted replica a new ID: each restart costs a snapshot, and a restart of the whole
  cluster has no quorum to change the configuration.
- Chosen: every replica starts as *recovering* with a random nonce, and gets a new ID only if it
  provably lost state. The rules sit around an unmodified `RawNode`.

## Design

**Rejoining** (`recovery.go`). A recovering replica ignores a leader and asks it for admission. The
leader answers after a ReadIndex round that started after the request, which the requester does not
acknowledge. The replica then follows that term's leader, and is trusted once it has durably
acknowledged the leader's last index as of the admission. The leader replaces the replica ID instead
if the described log lacks what the replica acknowledged, or if a voter is empty.

**Elections** (`ballots.go`). The candidate withholds grants from Raft until trusted grants are a
majority, or until grants, with at most one abstention of an empty replica, reach
`min(n, n - majority + 2)`: 2 of 2, 3 of 3, 3 of 4, 4 of 5. Such a set shares two voters with every majority, so one
lost disk is tolerated. The voters that were counted are admitted without a round, because the leader
may have no other quorum.

**Vote proofs** (`vote_proof.go`). With five voters, a replica on an old copy could forget its vote
for a candidate that was still campaigning, be admitted by the previous leader and help it commit. A
late third vote then elected the candidate without that entry. A candidate with enough votes now asks
each of those voters whether it still has its vote. A voter that forgets it after answering cannot be
admitted, since by then the others have voted too. This costs one round trip and no sync, and a lost
answer costs an election timeout. With up to four voters the candidate is in every confirming quorum,
so the round is skipped, unless the candidate is being removed. Confirming an admission with all other voters would also work, but one dead
node would then keep every restarted one out. [A model of elections](election-model.md) later refuted the argument for
four voters, and has the present rules for proofs and ballots.

**Vouching** marks a node's non-empty replicas as trusted and lets them count abstentions as grants
until they follow a leader, or lead and hear from a trusted voter, so one disk can restore a group.
At first any heartbeat response ended the vouch. With two disks wiped under a live leader, 39 of 128
shards then lost their leader again: its log held the removal of the one empty voter that elected it.

## What reading the Raft library added to the first design

- A vote can be older than another voter's restart, so being counted did not prove that the leader was
  confirmed after that restart. A recovering vote now counts only if its nonce was in the pre-vote.
- Raft repeats a vote for the same candidate in the same term, so a leader restored from an old copy
  could lead one term twice. A pre-vote for a term that the voter has reached is now rejected.
- Clamping a heartbeat's commit index to the last index is not enough: an old copy can hold a
  conflicting suffix below it. The index is used only if the last entry has the heartbeat's term.
- The commit index is not synced by itself, so a restart could return to a configuration with a
  replaced voter and wait for it forever. Applying a configuration change now writes a record. A node
  also abstained for its earlier incarnations, which was unsafe: see [simulator.md](simulator.md).

## Evidence

`TestRandomFaults` (5 nodes; groups of 3, 3 and 5; crashes, isolation, moves, up to 5% loss,
duplication and delay; at most one wiped or restored disk per round) passed 400 seeds.

| rule removed | tests that failed |
| --- | --- |
| only trusted grants form a plain majority | 6 |
| admission waits for the ReadIndex round | 2 |
| engine flush before the log is released | 2 |
| responses wait for the sync | 1 |
| trust requires the admission's index | 0, so `TestReplicaIsNotTrustedBeforeItHasCaughtUp` was added |

The first three rules of the previous section have tests in `old_copy_test.go`. The simulator later found
bugs where moves overlap a lost disk, which [simulator.md](simulator.md) describes with their fixes.

## Limits

- With one replica dead and another restarted, a group of three waits for the dead one or for a vouch.
- Two disks that lose state before either has caught up can lose committed entries. "A lost tombstone lost
  committed entries" says when a loss ends on a node that has left the group.
- An old copy of a group's only voter serves until it hears from a later member. See "Fourth review: the only voter".
- Vouching for an old copy can lose entries. A replica that returns later with different committed
  entries is replaced if their index or term shows the difference.

## A delayed rejoin request removed a healthy replica

Simulator seed 2068822, one of 100,800, ended with a shard that had two voters, one of them gone for good.
A replica had restarted with its disk intact and caught up. A copy of its rejoin request then arrived late,
named a log shorter than what the replica had since acknowledged, and so looked like a lost disk. The leader
removed it, with its own help, while the third replica was down. No data was lost, but not even `recover`
could restore a majority.

A replica that has really lost state answers no heartbeat and no append; it only repeats its request. So any
such answer now clears the verdict, and the leader removes a replica only after 4 ticks without one. A
delayed answer can clear a true verdict, but the next request restores it, and nothing is admitted in between.
The seed passes with the fix, and `TestDelayedRejoinRequestRemovesNoHealthyReplica` fails without it.

## Two more ways to lose a healthy replica

Five of the simulator's seeds 4,000,001 to 4,100,000 ended with a group that had no leader. None lost data. In each,
a healthy replica had been removed, and only one disk or machine had failed.

- **Seed 4044907.** The fix above was incomplete. After a delayed rejoin request, a lossy network kept the healthy
  replica silent for 4 ticks, and it then acknowledged its own removal while the third replica was gone for good. A
  leader now proposes such a removal only while the other responsive voters are a majority. That costs nothing, since
  a replica that has really lost state cannot help to commit it. A wrong verdict can still remove a replica of a
  healthy group, which then has two voters until the replica is added again. A request that proves its own freshness
  would close that, but needs a wire field; it was not built.
- **Seeds 4014269, 4028000, 4065611 and 4067078.** A group had two replicas in the map, because the third node had
  been judged dead while it was being rebuilt. When that node returned and a clock jump made another look dead,
  placement *replaced* the healthy replica, so the group again had two voters, one on the unreliable disk. A group with too
  few replicas now gains one before it loses one.

The previous 110,000 seeds had shown neither. Why they did not is unknown: the code of both rules was the same.

## Review of those two fixes

Neither can lose data: they only delay or reorder single-step configuration changes. Each cost redundancy in
a case that it was not meant for, and one disabled a test.

| finding | test that failed | fix |
| --- | --- | --- |
| "Add before replace" also applied to a metadata group growing from 3 to 5. With one free node it stayed at three live voters and a dead one, which tolerates no failure. Replacing gives three live voters, which tolerate one. | `TestGrowingMetadataGroupReplacesADeadReplicaFirst` | The rule applies below 3 replicas only. |
| Without a quorum to remove a lost replica, `planChange` went on to its later steps, which take that replica for a working voter. It removed the healthy source of a move, and left two copies instead of three. | `TestMoveKeepsItsSourceWhileAnotherVoterHasLostState` | No other change until that removal. |
| `TestVouchOutlastsThePendingRemovalOfItsElector` wiped two disks at once, so the leader no longer proposed the removal. It passed with the rule that it guards removed. | that mutant | It wipes them in turn and asserts the pending removal. The old scenario remains as its own test. |

## A verdict needs a new round trip

The quorum check relies on responses that are up to 3 ticks old, and does nothing for a group whose third replica
is healthy. `TestDelayedRejoinRequestAndLostHeartbeatsRemoveNoHealthyReplica` replays a real request and lost a voter.

A verdict compares the described log with `Match`, and is wrong only if `Match` rose after the description.

- Remember the admitted nonces: misses a request that is delayed past the next restart, which the leader never saw.
- Let the follower compare a heartbeat's commit index with its log: misses acknowledged entries above the commit
  index, and a conflicting suffix.
- Put a random number in the heartbeat's `context`: a healthy follower returns it, and Raft takes it for a read round.
- Chosen: a request that shows a loss only makes the leader send a heartbeat with a random `challenge`. The verdict needs
  a request that repeats it. Every append or heartbeat response discards the challenge, and only those change `Match`.

This replaces the wait of 4 ticks, which was the first attempt at the same problem. The quorum check stays, for a node
that returns to its current disk after a true verdict. Such a node may still be rebuilt.

## A lost tombstone lost committed entries

It was listed as outside the fault model, but is within the stated tolerance. Voters {1,2,3} move to {1,4,5} while
node 2 is stopped. Node 3 is wiped, which costs the group nothing, and the cluster is healthy for any length of time.
Node 1 then returns to an old copy as node 2 starts. Both grant, node 3 abstains for a replica that it knows nothing of,
and the stale leader commits over acknowledged entries. No tombstone need ever have existed: a node that is wiped while
it is down, and replaced in the meantime, has none either.

An abstention claims "the one lost disk is mine, so yours are intact". The node has to check that claim.

- Abstain only if the map names the node: a wiped source of a move then blocks the election, and a node that is the
  target of a move back still abstains for its old ID.
- Rebuild all tombstones at each start: up to 3 queries and a write for each of 4,096 groups on every node, and the
  bug stays open until that ends. Not built.
- Ask the desired nodes whether they have applied the removal: deadlocks if one has and the longest log has not,
  since that candidate needs the abstention. Reasoned, not built.
- Ask whether the candidate is behind their last entry: a learner's uncommitted entry blocks every candidate. Likewise.
- Chosen (`abstention.go`): ask whether the candidate is behind their last *committed* entry. A candidate that may win
  never is. One that holds the removal unapplied must already cover the next configuration without the abstainer.

Once all desired nodes have applied a removal, each later map names at most two nodes that do not know of it: the
target of a move, and the one lost disk. So 3 answers suffice, the abstainer's own included if it is desired. A node
without data answers only if its map is no newer than the abstainer's, since it may otherwise have deleted its replica.

The first version stayed silent until it had the answers. `TestGroupWaitsForTheOnlyCompleteReplica` then failed, because
`status` told the operator to start the wiped node, which was running. The node now sends a provisional abstention at
once, which serves `status` and a vouched candidate, and a final one after the answers.

| rule removed | tests that failed |
| --- | --- |
| all of it | 6 scripted cases, and 22 of 1,000 seeds of `TestMovesUnderSequentialDiskLosses` (0 of 10,000 with it) |
| 3 answers (2 instead) | 6 cases |
| a node without data compares map versions | 1 |
| an answer repeats the query's challenge | 1 |

The first version of the random test failed 1 of 1,000 seeds without the fix and then 0 of 3,000: it seldom kept a node
stopped through two moves and took the old copy from that time. It now does both on purpose.

With the challenge and this fix, simulator seeds 4,000,001 to 4,040,000 passed (44,087 verdicts of lost state), as did
10,000 seeds of `TestMovesUnderRandomFaults` and 400 of `TestRandomFaults`. That cannot show that failures at the
earlier rate of 5 in 100,000 are gone; the scripted tests are the evidence for those.

The costs: an election that needs an abstention takes two more round trips, and during a move it waits for the target.

What no rule can close: a wiped node that has only ever heard from the stale nodes has their map, and the three cannot
be told from a cluster that restarted with one wiped disk. A loss therefore lasts until the node has the current map,
and until every desired node has applied its removal, which is also how long a removed replica keeps its log. `recover`
on a stale node counts a provisional abstention, unless the node has learned of its removal (see below).

## Second review: four more bugs

The challenge, the halt in `planChange` and the placement rule held. The confirmed abstention was safe but not live.
The other three bugs are older. Each test failed before its fix.

| bug | found by | test | fix |
| --- | --- | --- | --- |
| **An acknowledged write was lost with one old disk.** An urgent entry follows a promotion before the leader has applied it, and commits on {1,2} of the old voters. Node 1 forgets it, and {1,3,4} are a majority of the new voters. | reasoning | `TestEntryAfterAChangeNeedsAMajorityOfTheNewVoters` | No proposal while a change is unapplied. Only urgent entries did not already wait. |
| **Two leaders in one term, and diverged replicas.** {2,3} elect node 2, which holds the promotion unapplied. Node 3 forgets its vote, and {1,3,4} elect node 1. Two trusted voters of four *meet* every majority, but in one disk only. | reasoning | `TestElectionNeedsAMajorityOfAnUnappliedConfiguration` | The candidate must win in the next configuration by the same rule. |
| **`recover` on a current disk elected a stale leader.** The node held a replica that had been removed while it was down, and kept it because a desired node was dead. A wiped former member abstained provisionally. | 2 of 30,000 simulator seeds | `TestVouchSkipsARemovedReplica` | A replica with any removal proof is not vouched for. A recovering replica asks for proofs also on a desired node. |
| **No leader after a restart of all nodes with one wiped disk**, at round trips of 110 to 270 ms, if only the preferred leader can win. It repeats its pre-vote every 200 ms. Each request discarded the pending proofs, and each provisional answer replaced a final one. | reasoning | `TestAbstentionBecomesFinalOnASlowNetwork` | Requests stay pending for an election timeout, and a provisional answer replaces nothing. |

Raft's proof of single-step changes needs only that the old and new majorities intersect. The first two bugs are the
cases where that intersection is the lost disk. No random test had found either.

Options that were not taken:

- For the slow network, keep one challenge while the candidate's log is unchanged: proofs could then accumulate across
  several losses. Reasoned, not built. Keeping the last 16 requests worked, but let a proof count after any delay, which
  `TestDelayedLogProofLeavesAnAbstentionProvisional` refuses. Without the rule for provisional answers, 1 of 14 cases
  still failed, against 10 before.
- For `recover`, stop abstaining once a desired node refutes the candidate: a learner that is ahead of the last disk would
  then block the rebuild from that disk. Count a provisional abstention only from a desired node: a wiped source of a
  move would block it. Both reasoned.

What remains:

- A vouch within about 1 s of the node's start, or while no desired node is reachable, precedes the removal proof.
- With a promotion unapplied, an election needs the learner or all three voters. A learner with the longest log
  could block it, which the third review fixed.

## One of two voters may abstain

A loss ends when the rebuilt replica has caught up, which is one or more ticks before its promotion. With losses in
sequence, 3 of the first 2,000 simulator seeds hit that interval and left a group of two voters without a leader. No data was lost.

- Redefine the end of a loss as the promotion: changes the promise to fit the code.
- Chosen: drop the condition that grants alone are a majority. It only mattered for 2 and 4 voters, where one intact voter
  of each majority still grants. This needs the first fix above, without which an entry could commit on {1,3} after the
  removal of 3. A cluster of two nodes now also rebuilds a wiped disk without `recover`.

Two of those three seeds lost one of the two voters for good. No rule can help there, since it looks like a partition.

## Which rewritten tests still guard their rules

| rule removed | tests that failed | now |
| --- | --- | --- |
| a vouch outlasts the first heartbeat response | `TestVouchOutlastsThePendingRemovalOfItsElector`, so its rewrite was as strict | The rule for two voters made it pass again, also with 5 voters. It now drops all log proofs, and fails. |
| only one of that rule's two conditions (serving; a trusted voter) | none | None: in these tests each condition covers the other. |
| a tombstone silences its replica | none, since the witnesses also prevent that election | `TestRemovedReplicaDoesNotAbstainForAnOldConfiguration` refuses a provisional abstention too. |
| a response clears a verdict | none, since the challenge prevents the wrong verdict | `TestResponseClearsAVerdictOfLostState` |
| the challenge; its reset; the quorum for a removal; the halt in `planChange` | 2; 1; 1; 1 | |
| a final abstention; 3 witnesses; the map version; the proof's challenge | 5; 4; 1; 2 | |

## Third review: six more bugs

Each test failed before its fix. The four commits of the second review held.

| bug | found by | test | fix |
| --- | --- | --- | --- |
| **An acknowledged write was lost with one old disk.** Node 2 of {1,2,3,4} holds its removal unapplied. Node 3 votes for it and forgets that. {1,4} admit node 3 without the candidate, {1,3} commit, and the late vote of node 4 elects node 2. | reasoning | `TestForgottenVoteDoesNotElectARemovedCandidate` | A candidate outside the next voters needs vote proofs. |
| **The same with 5 voters and two losses in sequence.** Node 3 forgets its vote, catches up, helps to commit, and returns to the disk with the vote, from which it sends the proof. | reasoning | `TestRestoredVoteDoesNotElectACandidate` | A proof must carry the vote's nonce. |
| **A trusted voter accepted no entry again.** A leader that inherits a promotion commits its empty first entry on {2,3} of the old voters. Node 3 forgets it and {1,3,4} replace it. Raft never truncates a committed entry. No command is lost. | reasoning | `TestReplicaWithAReplacedCommittedEntryIsRebuilt` | An append that conflicts with a committed entry starts a recovery, which replaces the replica. |
| **No leader while all nodes ran.** Only the learner of a group of two kept that first entry, so it refused every candidate. The second review had expected the failed leader to end the wait, but it may have lost the entry. | 2 of 30,000 seeds of the search below | `TestLearnerWithTheLongestLogDoesNotBlockAnElection` | A learner as of its commit index compares only its committed entries. |
| **No leader, and acknowledged writes only on a removed replica.** A removal from three voters commits on the leader and the removed replica, and the leader is wiped. `recover` on the third, whose disk is current, would have lost the writes. | reasoning, then 1 of 20,000 seeds | `TestRemovedReplicaPassesOnItsCommittedEntries` | Its rejection of a pre-vote carries the committed entries after the candidate's commit index. |
| **A removed replica of a group of two led after the only voter was wiped**, with that voter's abstention as the whole next configuration. The writes are lost anyway, but no operator had accepted that. | reasoning | `TestOnlyVoterOfTheNextConfigurationCannotAbstain` | Each configuration needs a grant. |

For the third, the leader could instead withhold acknowledgements from Raft until the next voters are a majority. If two of those then
restart, it can neither commit nor admit them, and the old voters still pass its quorum check. Reasoned, not built.

The fifth was first dismissed as unreachable, since placement does not shrink a group of three. But a replica can be removed for lost state and
be whole again before that commits. Ignoring its acknowledgements would not cover a leader that inherits its own removal. The fix passes on
at most 32 records per election timeout, and none if the removed replica has truncated them: it sends no snapshot.

**Can an acknowledged entry be on only one of two voters?** Yes, before the change that left two: a group grows from 1, or the removed
replica helped to commit its own removal from 3. But a candidate counts two voters only if its log holds that change, and so all
earlier entries, and every later command needs both. So the abstention of one of two is safe.

**Two desired nodes are too few witnesses during a move.** With the map {1,2} or {1,4} after {1,3}, an old copy of node 1 and the wiped
node 2 elected a stale leader in a scripted test. Placement adds a third replica before it moves one, so no such map exists, and
`abstention.go` now states that dependency. Asking every node of the cluster would remove it, and block a growing cluster on any dead node.

### An old copy of the only voter

A group grew from {1} to {1,2,3}, and node 1 returned to a copy from before. It elected itself, and with the current map it added nodes 2
and 3 under higher IDs, which destroyed their replicas: acknowledged writes were lost in 20 of 20 seeds of a throwaway test. The documents had
not excluded this, and now do. A copy from before the second node joined cannot be told from a restarted cluster of one node.

- Ask the other nodes of the stored map for log proofs: covers only copies from between the join and the promotion, and a dead
  second node then blocks a restart. Not built.
- Ignore a later incarnation while the replica has a leader: the stale leader's higher term deposes that leader first. Not built.

### The search

A throwaway test ran 400 steps per seed on 8 shapes of 2 to 6 nodes. It cut links by message type, released held messages late, hid the
commit of a change from single nodes, forced campaigns, and wiped or rewound any node as soon as the previous loss had ended. Steps
followed changes of term, vote, trust or configuration. A seed costs 0.1 CPU seconds.

| code | seeds that failed |
| --- | --- |
| without the rule for the next configuration | 91 of 1,200 |
| without any vote proof | 0 of 1,200 |
| without the check for a replaced committed entry | 0 of 1,200 |
| before the fix for the learner | 2 of 30,000, and 1 in which the search itself overlapped two losses |
| before the fix for the removed replica's entries | 1 of 20,000 |
| with all fixes | 0 of 20,000 |

So it does not reach the interleavings of the first three bugs, and passing it is weak evidence. It was not kept. An exhaustive model of
elections with one unapplied change was the missing tool: see [election-model.md](election-model.md).

### The tests that the second review changed

| test | change | verdict |
| --- | --- | --- |
| `TestQuorumRule` | One row for 2 voters changed its result with the rule, and 5 rows were added. | As strict. It fails if a provisional or a second abstention counts. |
| `TestVouchRestoresAGroupFromOneDisk` | 4 voters replace 2, which no longer need a vouch and have their own test. | As strict. It fails if a second abstention counts, or none for a vouched candidate. |
| `TestVouchOutlastsThePendingRemovalOfItsElector` | It drops log proofs. | As strict. It alone among the vouch tests fails if the first heartbeat response ends a vouch. |

## Fourth review: the only voter

The third review only documented the old copy of the only voter. Reproducing it showed three bugs. Each test failed before its fix.

| bug | test | fix |
| --- | --- | --- |
| **The old copy destroyed the healthy replicas**, in 8 of 8 cases with the current map. With whole nodes it never received that map, since it reported to itself. It kept serving instead, in the same term as the real leader. | `TestOldCopyOfTheOnlyVoterStopsAndReplacesNoReplica`, `TestFirstNodeStopsOnACopyFromBeforeTheClusterGrew` | `only_voter.go`: ask each node before any change or append, and stop on evidence. |
| **A copy with an unapplied promotion elected itself**, and the group then had no leader. | `TestOnlyVoterWithAnUnappliedPromotionDoesNotElectItself` | The only voter commits its own change before it campaigns. |
| **One wiped disk sufficed, with no old copy.** In a cluster that grew from 1 node to 2, the wiped node 1 keeps its ID as an elector. The snapshot of node 2 was its first checkpoint, in which that ID is the only voter. Cut off after the installation, node 1 led without the acknowledged writes. | `TestSnapshotDoesNotMakeAWipedReplicaTheOnlyVoter` | A leader first writes a checkpoint in which it is a voter. |

The third was found only because the first fix stopped the rebuilt node: the guess that only an old disk makes a stale only voter was wrong.

What counts as evidence. A current only voter has every committed entry, so none of these can stop it:

- A higher map version in the sender's applied configuration. Every message carries it. It is the main one, since it survives restarts.
- A learner that calls itself a voter. A promotion can have the same map version as the addition of the learner.
- A last committed entry that the log contradicts.

Options that were not taken:

- Compare terms or indexes, as `RAFT_LOG_QUERY` does: each restart of the copy raises both, and its first term is usually that of the
  real leader. The test restarts it 20 times for that reason.
- Compare with the log as of the start: exact for the first run, and wrong once a supervisor restarts the node.
- Let the healthy replica refuse a later incarnation from an only voter: leaves the copy serving, and covers no learner that keeps its ID.
- Rebuild without an operator: deletes the writes that the copy has acknowledged, without anyone knowing of them.
- Store the verdict, so that a restart does not serve again: changes the disk format.

Two wrong guesses about the first version. It expected every old copy to receive Raft messages, but one whose replicas have moved gets only
probes (`TestReplacedFirstNodeStopsOnACopyFromBeforeTheClusterGrew`), so a node now fetches the map of an unknown member. And it took a response
without evidence for a safe one. A copy that has changed its own map and truncated its log has none, and destroyed the voter
(`TestOnlyVoterReplacesNoVoterThatLacksItsRemoval`). A voter's response now blocks the change. It does not stop the node, because the
voter may be the old copy. A group that shrinks from 3 voters to 1 while the third is down could block this way; placement makes no such map.

The rules cover each other, so at first 7 of 9 could be removed without a failure. `TestEachKindOfEvidenceStopsTheOnlyVoter` and
`TestOnlyVoterWaitsForACurrentResponse` now guard those. With three server processes, the copy stopped 86 ms after its start (one run).

The simulator then started with at least 3 nodes, so its seeds showed only that these rules broke nothing else.
`TestGrowthFromOneVoterUnderRandomFaults` checks that they stop no node with a current or wiped disk.
These rules were later removed with their cause: see [single-node-cluster.md](single-node-cluster.md).

### The five commits of the third review

Read for safety, with no finding. Each of their rules fails its test when it is removed. The table holds arguments, not tests.

| rule | the attack | why it fails |
| --- | --- | --- |
| A proof carries the vote's nonce. | A trusted voter restarts and is trusted again, so both nonces are 0. | On the disk with the vote, only a leader of that term or a later one can admit it. |
| A replaced committed entry starts a recovery. | A delayed append removes a healthy replica. | Appends of earlier terms are dropped first, and the verdict needs the challenge. |
| A learner compares only committed entries. | It acknowledged a command as a voter, restarts, and is a learner again. | The record with that command holds a commit index that covers the promotion. |
| A removed replica passes on entries. | It passes on a replaced first entry over acknowledged ones. | The replacing term is higher, so such a candidate is not behind and gets no entries. |
| The same. | Its rejection is delayed until the candidate has the replacing entries. | A command arrives with a commit index beyond the rejection's `index`, which is then ignored. |
| Each configuration needs a grant. | None: it only refuses elections. | |

## Review of the only voter: an old copy that changes its map

The checks of the fourth review end when the copy has a second voter, and they assume that its map is the cluster's. The
tests run whole nodes, and each failed before its fix.

| bug | test | fix |
| --- | --- | --- |
| **An old copy and a new node replaced current replicas**, in 3 of 6 cases; in the other 3 they served on. The new node got the ID 2 again. With the current map, which the fourth review had made the copy fetch, that ID meant the real node 2, whose replicas then received a later incarnation. | `TestNodesThatJoinAnOldCopyReplaceNoReplica` | Nodes, routers and the metadata leader refuse a map or a report that gives an ID to another address. Such a map stops node 1. |
| **An old copy alone destroyed the last current replicas**, although the documents said that it replaces no voter. It gave up on the unreachable node 2. That node later took the copy's map, in which it has no replica, and the copy sent the proof of its removal. With a new node, the copy replaced them instead. | `TestOldCopyThatGivesUpOnTheSecondNodeReplacesNoReplica` | `metadata/only_voter.go`: the only voter keeps its map until each inherited node has reported, and refuses a report that names two voters. |
| **`status` advised waiting** while the only voter refused to replace another voter. It showed a replica's reason only for a group without a leader. | `TestLeaderThatCannotAddReplicasGivesItsReason` | It shows the leader's reason. |

The first guess was that the healthy replica could refuse its own destruction. No such rule was built; all of these are reasoned:

- Refuse an incarnation at or below the commit index: right except after a vouch, but the copy's index rises while it
  runs, and a proof of removal destroys the replica without any incarnation.
- Refuse a sender with a lower applied map version: the copy has the current map, or a higher version of its own.
- Refuse as one of two voters: a real old copy of that voter looks the same, and would never be rebuilt.
- Ask for the node's state before every addition of a learner: costs every cluster a round trip, and a truncated log hides the evidence.

The map is the better place, because a copy from before node 2 joined must reuse an ID, and a later copy knows whom to wait for. The
second kind is rare: the metadata group has its second voter within about a second of the join.

The first version of the second test used 20 shards and passed without a new node, because the shards that had not moved still held
evidence. With one shard it failed.

The costs:

- If a node is lost before the metadata group has a second voter, and node 1 restarts, growth waits for `primakv node remove`. That
  happened in 8 of 14,000 simulator seeds that start with one node.
- Neither side of two diverged maps can tell which is current, so a node that joined the copy also stops a rebuilt node 1. Stopping
  only a node with its first replica IDs would miss a node 1 that the second cluster has rebuilt.
- If `recover` loses a registration and the ID is given out again, a node that still has the lost map must be wiped.

What remains, all reasoned:

- An operator who removes node 2 through the copy, or a wiped node 2 that joins it, leaves maps that agree on every ID.
- So does a node 2 that never became a voter and has been cut off since, if it reaches only the copy.
- Placement redirects a move to another node by the leader's last report. A promotion after that report can leave two desired nodes
  with a move between them, which `abstention.go` excludes. A stale election needs that twice in one group, and two lost disks.

No finding in the other rules of that commit or in the readiness of a growing cluster. Placement adds a replica whenever `status`
awaits one, since every live active node is a target. The simulator now grows from one node and stopped no node with a current or wiped disk.

### A late report shrank a group

Simulator seed 11327624, in which every group grows, left a shard without a leader after one wiped disk. Node 3 was promoted just as a clock
jump made it look dead. The last report still showed a learner, and no other node could take the replica, so placement returned to {1,2}. The
removal committed on {2,3} while node 1 was down, and node 2 was then wiped. This is the fifth bug of the third review, at the limit of its fix:
node 3 had truncated its log through index 56, and node 1 needed the entries after 53.

That review was wrong to say that placement does not shrink a group of three. It now keeps a dead target in the map of a group with fewer than
three voters, as it keeps a dead voter, and such a group takes none of the 8 moves (`TestGroupKeepsADeadThirdReplicaThatNoNodeCanReplace`).

The limit itself remains, since a removed replica sends no snapshot. Two paths still reach it, both reasoned: a replica that is removed for lost
state and is whole again before that commits, and a target that is drained as it is promoted while no other node can take its replica.

## Review of the map checks and of the dead third replica

The review covered 0c37035, 0e2cb04 and 5713846, and the three fixes of [election-model.md](election-model.md#review-three-bugs-outside-the-model),
which were only read. It found no lost write and no node that is stopped wrongly. It found two bugs in the way out of an outage, with server
processes: node 3 was lost before its promotion, and node 2 was then wiped. Each test failed before its fix.

| bug | test | fix |
| --- | --- | --- |
| **`status` advised `recover` on the wiped node**, which changes nothing. The cluster stayed unavailable until `recover` ran on node 1, which `status` did not name. The same holds for any group with one replica down and one empty. | `TestRecoverIsNotSuggestedForAnEmptyReplica` | It names the restarted nodes that have data, or else the other nodes with data. |
| **`recover` on that node printed "recovered 3 replicas"**, although it skips empty ones. | `TestRecoverReportsNoEmptyReplica` | It lists no empty replica. |

The restarted replicas of `TestOverlappingFailuresSuggestRecover` had a last index of 0, and now have data. Its assertions are unchanged.

That outage is a cost of 5713846. The dead target now stays in the map, so it is a witness that the abstention of node 2 needs. These are two
overlapping losses, which is outside the tolerance, and `docs/operations.md` now names the case.

These procedures ended in a ready cluster with every key, one run each and without load:

- A start on another address is refused, and the node then starts on its own.
- A wiped node rejoins at its address, also the first node of a grown cluster without `--join`.
- A new machine takes the address of a removed node, including that of node 1. It is then wiped, and later removed by that address.
- A removed node starts on its old disk, and deletes its replicas.
- Four removals of dead nodes in sequence, each with only 3 live nodes, and then a restart of all nodes.
- A restarted only voter awaits a lost node, which `node remove` retires without a spare node.
- An old copy of the first node stops, and the node is rebuilt.

Reasoned and not changed: an awaited node can be drained with no spare node, so a shard on {1,2} can later move to {1,3}. That is another
path to a move between two desired nodes, which `abstention.go` excludes.
