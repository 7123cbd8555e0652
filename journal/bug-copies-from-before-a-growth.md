# Copies from before a growth resumed without their writes

Found by an independent tester (a model) of the [reported commits](reported-commits.md).

**Symptom.** Nodes 2 and 3 of three were copied, node 1 died, and nodes 4 and 5 joined. After a write, nodes 2 and 3 returned on the copies, without markers, and node 1 returned.
`get` returned the old value within a second. The metadata group had forked, and its replicas on the running nodes 4 and 5 did not catch up.

**Cause.** The restored map had three nodes, so the shard did not wait for the metadata leader. The three old metadata replicas were also a recovery quorum of their old configuration, and nothing compared their logs with those of the added nodes.

**Fix.** The copies cannot ask nodes that their map lacks, but those nodes send them a health probe every 100 ms (`multiraft/added_nodes.go`).

- After a start, all untrusted replicas hold their pre-votes for one election timeout, or until a metadata leader answers.
- A probe carries the last durable commit of the sender's metadata replica. If the sender is no voter in the recipient's configuration, that is a reported commit of the metadata group, so only a log that has it gets a pre-vote.
- After a probe with a commit that the recipient's metadata log lacked at its start, the shards wait for the metadata leader, as in any larger cluster.
  They also wait after a probe from a node that the map lacks, or from a metadata replica that is no voter in the recipient's configuration.

The change only delays pre-votes, or refuses them to a log that lacks a committed entry. It uses existing fields of `RaftMessage`, which the previous release ignores in a probe.

| rejected, by reasoning | why |
| --- | --- |
| No hold, and a step-down at the first probe | The copies would answer reads and acknowledge writes until then. |
| Waiting for an announcement or a pre-vote of the added nodes | They repeat only about once a second, so the hold would be longer. |
| Asking the addresses in `--join` | A restored machine has its old flags too. |
| A hold only with a map of three nodes, or only without a restart marker | A second start on the copies can have the new map and a marker. |

**Tests.** `TestTwoCopiesFromBeforeAGrowthDoNotResumeWithoutTheirWrites` failed before in its four cases. The tester's script on five processes passed 3 of 3 runs, and failed without the fix.

The first version made the shards wait only after a probe from a node that the map lacked. An independent tester (a model) of that fix took the copies while the map listed a fourth node without replicas,
and lost part of a transaction in 6 of 6 runs. `TestTwoCopiesFromBeforeAReplacementDoNotResumeWithoutTheirWrites` failed before the condition on voters was added.

A third tester (a model) took the copies during the last moves of a replacement. The map had three nodes with replicas, and the new one voted in the metadata group, but was a learner in the shards. Part of a transaction was lost in 4 of 6 runs.
All three variants had one cause: the old disk's own map and configurations decided that no other disk could know more. The comparison of the commit with the metadata log depends on neither.
`TestTwoCopiesFromTheLastMovesDoNotResumeWithoutTheirWrites` failed before it. With it, the tester's script passed 6 of 6 runs, and simulator seeds 207,000,000 to 207,002,999 passed.
The two earlier conditions stay, because the sender of a probe may lag or have no metadata replica.

The tester suggested a wait whenever a desired node is no voter of the shard. That was not tried: it would apply to each restart beside a dead, demoted node, for which 3 s are promised.
The comparison does not apply there, since each of two voters has every committed entry.

**Cost.** Without a metadata leader, an election that needs a restarted replica ends no earlier than 0.7 s after its start. These are the seconds until a transaction on 16 shards committed, on three processes of a shared machine, as the median and range of 7 runs:

| event | before | after |
| --- | --- | --- |
| restart of all nodes after a kill | 0.49 (0.46 to 0.58) | 0.91 (0.78 to 1.04) |
| restart of one node beside a dead, demoted one; 3 s are promised | 0.29 (0.17 to 0.48) | 0.96 (0.25 to 1.20) |
| kill of one node | 0.31 (0.17 to 1.38) | 0.33 (0.16 to 1.37) |
| restart of one node after SIGTERM | 0.02 (0.02 to 0.20) | 0.02 (0.02 to 0.13) |

In the last case, the cluster was ready after 0.61 s before the change, and after 0.57 s with it.

The comparison with the metadata log was measured separately, in the same way:

| event | before | after |
| --- | --- | --- |
| restart of all nodes after a kill, of which one had missed 1.5 s | 0.82 (0.76 to 1.09) | 0.93 (0.79 to 1.96) |
| restart of one node beside a dead, demoted one | 0.79 (0.15 to 1.07) | 0.78 (0.18 to 1.06) |

The cause of the additional second in 2 of the 7 runs was not examined. Without a metadata leader, a node that has missed a metadata commit now holds its shards' pre-votes for 10 s in a cluster of three too.

**Still open.** The copies resume if no probe with a later commit arrives during the hold:

- The added nodes are down or cut off (`TestTwoCopiesFromBeforeAGrowthDoNotResumeWhileTheAddedNodesAreDown`). The three directories then have the same bytes and inputs as after a power loss without a growth, so [no rule can stop only them](bug-two-lost-disks.md).
- No added node has a metadata replica, as after the growth of a cluster with one shard to four nodes. All disks that knew of the writes are then old.
- By reasoning: the added nodes run the previous release, or no longer share a group with any of the three, and so do not probe them.
