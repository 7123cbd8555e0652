# Fewer rules for lost state

[raft-input.md](raft-input.md) and [learner-only-return.md](learner-only-return.md) continue this entry.

## Problem

The layer had 813 lines, 17 documented rules and 10 of the 21 Raft message types, and every review found bugs in it. Of its 29 bugs, 11 came from configurations of 2 or 4 voters,
7 from a wiped node that answers under its old ID, and 6 from growth from one node (model-labelled). No case that recovered by itself was to need an operator.

## What each change removed

| change | removed | added |
| --- | --- | --- |
| [No growth from one node](single-node-cluster.md) | 6 documented rules, 2 message types, 2 forged heartbeats; "each configuration needs a grant", which now follows from the quorum size | |
| Joint consensus | Winning in an unapplied configuration; vote requests to a learner; the learner's forged log comparison and its exception; no command after an unapplied change; a removed replica's forged append | The leader leaves the joint configuration. |
| An empty replica casts an ordinary Raft vote. | Provisional and final abstentions, their queue and expiry, and a forged `RAFT_TIMEOUT_NOW` | The vote names the voter's desired nodes. |
| One probe, sent by whoever needs the answer | 3 pairs of message types, and one round trip in an election with an empty voter among 4 or more | 1 pair |

Four message types remain: a rejoin and a probe, each with its response. The manual has 9 rules, one of them new, and the marker. The code did not shrink: it has 1,062 lines, of which 169 are the
marker's files. The fence, the stated invariants and the boundary between `recovery` and `multiraft` take the rest of what was saved.
Two inputs to Raft are still forged, both heartbeats: one passes on a commit index, and one follows a rejoin response.

## Joint consensus

A single-step change needs only that the old and new majorities intersect, and they may do so in the one lost disk. With joint consensus, neighbouring configurations share a whole set of voters.
The model passed without the five rules above, and with a stricter invariant: before, a leader's committed empty entry could be replaced. It fails in the default test run if a change is a single step.

- Each change still adds or removes one voter. Swapping two in one step would avoid 4 voters, but the probe of votes is needed for 5 anyway, and clients that confirm the oracle's leader count a majority of one set.
- The leader leaves the joint configuration as soon as it has applied it, and so does a leader that inherits one.
- A change takes one more commit. A group of two voters therefore needs both for one more round trip after it begins a promotion.
- A replica that cannot campaign may still have the longest log. It and the candidate now exchange commit indexes, which replaces the separate rules for learners and removed replicas.
- A log of data format 1 may hold a single-step change. It is applied, but the rules that protected an unapplied one against a simultaneous disk loss are gone. The changelog says to upgrade a healthy cluster.

## What stays

**Empty replicas that return only as learners** would remove the log check of empty voters. It was not searched in the model, since it only forbids elections and so cannot be unsafe. It was rejected for progress:
after a power loss with one wiped disk, or a wiped disk in a group of two, no quorum would exist without an operator. `TestRestartOfAllNodesToleratesOneLostDisk` and `TestOneOfTwoVotersMayBeWiped` are those cases.

**The probe of votes from 4 voters on** looked redundant once a rejoin appended an entry, because five scripted traces no longer reached it. But a voter is also trusted again by winning an earlier term, and
`TestForgottenVoteDoesNotCountAmongFourVoters` still fails without it.

**The check for a replaced committed entry** now matters only after `primakv recover` on a stale copy.

## Tests that changed

| tests | change |
| --- | --- |
| All that stop a promotion or removal at an index | A learner's rejoin now appends an entry, and a change has two. With the old indexes several passed without reaching their scenario. `waitUntilPromotionIsNext` computes the index. |
| `TestEntryAfterAnUnappliedChangeSurvivesALostDisk`, `TestChangeAfterAProposalWithoutAReadyLosesNoEntry`, `TestOldAndNewVotersElectNoTwoLeadersInOneTerm` | They required that the old voters make no progress. Those now may, so the tests require that the others wait for them. |
| `TestReplicaWithAReplacedCommittedEntryIsRebuilt`, `TestSnapshotOfAnEarlierTermDiscardsNoAcknowledgedEntry` | Their scenario is now impossible. They replace the entry through `recover`, and fail without their rules. |
| `TestLearnerWithTheLongestLogDoesNotBlockAnElection`, `TestLeavingReplicaPassesOnItsCommittedEntries` | Rewritten for a joint configuration. |
| `TestDelayedProbeResponseConfirmsNoEmptyVote`, `TestProbedNodesThatLoseTheirDisksInSequenceConfirmNoEmptyVote` | The candidate sends the probes. Both fail without their rules. |
| Five traces of forgotten votes | They raise the index in the late vote request, since the rejoin's entry would otherwise hide a missing probe. |
