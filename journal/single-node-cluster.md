# A cluster of one node never grows

## Problem

A cluster could begin with one node and grow. A copy of the first node's directory from before the growth holds the single
voter of every group. Started while the other nodes were paused, it elected itself, served stale data and acknowledged a
write that then vanished. [lost-state.md](lost-state.md) records two reviews that added 6 rules and 2 message types against
this. They stopped the copy once a peer reached it, and could do nothing before: the copy is identical to the directory of a
cluster that never grew.

## Options

None was measured; the choice is about correctness.

1. Keep the rules and document the window. An acknowledged write is still lost.
2. Require `primakv recover` at every start of a single voter. Safe, but a development cluster could not restart by itself.
3. Chosen: remove growth from one node. `init` stores a replication factor of 1 or 3 in the cluster map. With 1, the metadata
   leader registers no node, so no peer can ever have a later state, and a restart is trusted. With any other value, a restarted
   voter needs at least one other voter's answer, which is the general quorum rule without its exception for one voter.

`init --nodes 2` stays valid, with a factor of 3 and two replicas until a third node joins. Refusing it would remove no rule:
existing clusters of two nodes must open, and a group of two never shrinks to one.

## Directories of format 1

Their maps have no replication factor, so a single voter in one may be such a copy. Three upgrade steps were considered:

- A server flag, or an offline command that rewrites `FORMAT`. Both mark the directory as safe. A cluster that is upgraded while it
  grows would then have a marked directory with a single voter, and a copy of that has the original bug.
- Refuse to upgrade a growing cluster. It could not finish growing if its second node is lost.
- Chosen: no new step. The missing factor is not 1, so the single voter waits for `primakv recover`, like any replica without a
  quorum. The next metadata leader then sets the factor: 1 if the map has one node, which makes later restarts automatic, and
  otherwise 3, so a copy from the rest of the growth is distrusted too.

A stale copy that reaches its cluster is now rebuilt by the leaders, where it used to stop and need an operator. The first
version also removed the fetch of an unknown member's map. A real directory of format 1 then stayed unavailable, since its map named no
peer to answer, so that rule is back.

## What was removed

Both `only_voter.go` files (186 lines), `RAFT_STATE_QUERY` and `RAFT_STATE_RESPONSE`, two fields of every Raft message, two forged
heartbeats, the rule that a snapshot must name its sender as a voter, and the comparison of
two maps' histories. The metadata leader still refuses a report under another node's ID, since `recover` can lose a registration.

## Tests

| before | now |
| --- | --- |
| 17 scripted tests, which required that the copy stops once it hears from a peer, or guarded a removed rule | `TestStaleSingleVoterOfAGrownClusterNeverServes` requires that it never leads, even when isolated, and that it is rebuilt. `TestSingleNodeClusterRefusesAnotherNode` and `TestSingleNodeOfFormat1NeedsRecoverOnce` cover the rest. |
| `TestQuorumRule`: a restarted single voter wins | It loses. |
| The election model excluded a stale copy of a single voter. | It includes one. |
| A quarter of the simulator's seeds, and `TestGrowthHistory`, grew from one node. The simulator spared that node's disk until every group had a second voter. | They grow from two nodes, and the simulator spares no disk. |
