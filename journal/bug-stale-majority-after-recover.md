# A dead node and a former host can serve the state from before `recover` (narrowed; the rest is open)

**Found by** the model that fixed `recover`, by reasoning.

**How it shows.** One node is dead, a second moves to an empty host, and the third is recovered and acknowledges writes. While the third is unreachable, the dead node
and the second node's former host start, each with its restart marker. They elect a leader and serve the old values.

**Cause.** A forced election has only one of the three former replicas, so the other two are a majority that has seen nothing of it.

**Wrong guess.** An earlier analysis concluded that no rule can help, because those two cannot know. But they cannot serve without an oracle and a client, which may know.

**Fix.**

- A shard announces its epoch with its recovery fence, before it accepts a prewrite, and the metadata group replicates it. A leader names its epoch in each request
  for a timestamp. One from an earlier epoch gets none, so it has no lease for a new read and accepts no prewrite. Its replicas become recovering, so that
  `recover` can accept the loss if the recovered node is gone.
- If the metadata group was recovered too, its timestamps have skipped 2^50. A client or node that has seen one refuses any that is 2^49 lower. It does not tell
  the stale oracle, because a client must not be able to stop a cluster.

**Cost.** A leader's request for a timestamp names its shard and epoch. The metadata state has one entry per recovered shard. A refusal fails the other callers of that request once.

**Remains.** The two nodes may also be a majority of the metadata group, as in any cluster of 3. With a client that starts afterward, all participants
are then in the state of a run in which the two restarted while the third died. That run must keep serving, so no rule can refuse this one.
By reasoning, a stale leader that obtained its lease before the announcement also serves until its next request to the oracle, about a second after its next read.

Once the two have elected a leader, they have committed entries of their own, and count as two lost disks. In a test with 3 nodes, the returned node then won one election
after another and committed nothing. The shard served again after both were emptied and the third was recovered once more.

**Tests.** `TestOracleRefusesAShardMajorityFromBeforeRecover` failed with `Should be empty, but was old`, and `TestClientFromAfterRecoverRefusesTheFormerHostAndTheDeadNode` with
`Get returned "old" while the only node with the value "new" was down`. `TestFormerHostAndDeadNodeServeNoStateFromBeforeRecover` has 3 nodes and a new client, and stays an expected failure.
