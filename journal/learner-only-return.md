# Empty replicas that return only as learners

## Problem

A wiped node votes under its old replica ID, and keeps that ID if it helps to elect a leader. Seven of the 29 bugs in [lost-state.md](lost-state.md) and
[election-model.md](election-model.md) came from that (model-labelled). [joint-consensus.md](joint-consensus.md) rejected the alternative by argument,
because the model checked only safety, and a design that forbids elections cannot fail that check.

## A check of progress

The model now also requires, in every reachable state, that the group could commit if all nodes ran and reached each other. Either a leader can confirm
itself, or some replica would win an election, and a majority of its voters may keep their IDs. The present rules pass in every case, except that a group that
shrinks to one voter is exempt.

## Options

| design | removes | shortest trace after which the group needs an operator |
| --- | --- | --- |
| An empty replica neither votes nor keeps its ID. | The log check, the empty vote's fields and the tombstones: about 100 lines and one of six invariants | **3 voters:** the leader reboots, and a follower is wiped. **2 voters:** one is wiped. |
| It votes, but does not keep its ID. | One condition | **2 voters:** one is wiped, so its removal cannot commit. **3 voters:** a removal reaches its joint configuration, and a remaining voter is wiped. |
| As the first, but a majority of restarted replicas elects a leader. | The recovery quorum too | It loses a committed entry. This is the existing mutant "a restart is trusted". |
| Chosen: the present rules | | None |

In the first trace, the two replicas with data are intact. They cannot know that: the rebooted one could be a stale copy, with the third node holding the
missing entries. Only the third node can say that the one lost disk is its own. That statement is the empty vote, and under any other name it needs the same log check.

Two voters are no special case, since a group of three has two during each rebuild.

The first design was also built, as a change of two lines. It left a group without a leader in **20 of 200** simulator seeds (39,000,001 to 39,000,200), all of which pass with the
present rules. It failed 19 scripted tests, including those in which `primakv recover` restores a group from one disk. That command would need a forced configuration change, which is a new rule.

`TestModel` keeps the first two designs as mutants, and requires that each ends in a deadlock.
