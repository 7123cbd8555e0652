# Copies from before a growth resumed without their writes

Found by an independent tester (a model) of the [reported commits](reported-commits.md).

**Symptom.** Nodes 2 and 3 of three were copied, node 1 died, and nodes 4 and 5 joined. After a write, nodes 2 and 3 returned on the copies, without markers, and node 1 returned.
`get` returned the old value within a second. The metadata group had forked, and its replicas on the running nodes 4 and 5 did not catch up.

**Cause.** The restored map had three nodes, so the shard did not wait for the metadata leader. The three old metadata replicas were also a recovery quorum of their old configuration, and nothing compared their logs with those of the added nodes.

**Fix.** The copies cannot ask nodes that their map lacks, but those nodes send them a health probe every 100 ms (`multiraft/added_nodes.go`).

- After a start, all untrusted replicas hold their pre-votes for one election timeout, or until a metadata leader answers.
- A probe carries the last durable commit of the sender's metadata replica. If the sender is no voter in the recipient's configuration, that is a reported commit of the metadata group, so only a log that has it gets a pre-vote.
- After a probe from a node that the map lacks, or from a metadata replica that is no voter in the recipient's configuration, the shards wait for the metadata leader, as in any larger cluster.

The change only delays pre-votes, or refuses them to a log that lacks a committed entry. It uses existing fields of `RaftMessage`, which the previous release ignores in a probe.

| rejected, by reasoning | why |
| --- | --- |
| No hold, and a step-down at the first probe | The copies would answer reads and acknowledge writes until then. |
| Waiting for an announcement or a pre-vote of the added nodes | They repeat only about once a second, so the hold would be longer. |
| Asking the addresses in `--join` | A restored machine has its old flags too. |
| A hold only with a map of three nodes, or only without a restart marker | A second start on the copies can have the new map and a marker. |

**Tests.** `TestTwoCopiesFromBeforeAGrowthDoNotResumeWithoutTheirWrites` failed before in its four cases. The tester's script on five processes passed 3 of 3 runs, and failed without the fix.

The first version made the shards wait only after a probe from a node that the map lacked. An independent tester (a model) of that fix took the copies while the map listed a fourth node without replicas,
and lost part of a transaction in 6 of 6 runs. `TestTwoCopiesFromBeforeAReplacementDoNotResumeWithoutTheirWrites` failed before the second condition was added.

**Cost.** Without a metadata leader, an election that needs a restarted replica ends no earlier than 0.7 s after its start. These are the seconds until a transaction on 16 shards committed, on three processes of a shared machine, as the median and range of 7 runs:

| event | before | after |
| --- | --- | --- |
| restart of all nodes after a kill | 0.49 (0.46 to 0.58) | 0.91 (0.78 to 1.04) |
| restart of one node beside a dead, demoted one; 3 s are promised | 0.29 (0.17 to 0.48) | 0.96 (0.25 to 1.20) |
| kill of one node | 0.31 (0.17 to 1.38) | 0.33 (0.16 to 1.37) |
| restart of one node after SIGTERM | 0.02 (0.02 to 0.20) | 0.02 (0.02 to 0.13) |

In the last case, the cluster was ready after 0.61 s before the change, and after 0.57 s with it.

**Still open.** The copies resume if no probe with a later commit arrives during the hold:

- The added nodes are down or cut off (`TestTwoCopiesFromBeforeAGrowthDoNotResumeWhileTheAddedNodesAreDown`). The three directories then have the same bytes and inputs as after a power loss without a growth, so [no rule can stop only them](bug-two-lost-disks.md).
- No added node has a metadata replica, as after the growth of a cluster with one shard to four nodes. All disks that knew of the writes are then old.
- By reasoning: the added nodes run the previous release, or no longer share a group with any of the three, and so do not probe them.
