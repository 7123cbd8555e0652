# Creating a cluster in two phases

**Problem.** An empty node that finds its own address in a peer's map concludes that its disk was
wiped, and waits for leaders to rebuild its replicas. During `init`, every node that has not been
reached yet looks exactly like that. If two of a shard's three nodes conclude so, the shard has one
voter of three and never elects a leader.

**Options.** None was measured; the choice is about correctness.

1. One request per node, which creates its first voters. It has the race above, and an interrupted
   `init` cannot be told from a cluster with wiped disks.
2. Let a node create first voters whenever the peer's map has version 1. A healthy cluster keeps
   version 1 for its whole life, so a wiped node would vote with an empty log.
3. Prepare all nodes durably, then activate them. A prepared node knows that it has never voted.

**Choice.** Option 3. Activating the first node creates the cluster. Before that, a repeated `init`
overwrites the preparation, once its first node has cancelled it ([bug-concurrent-init.md](bug-concurrent-init.md)). After it, the prepared nodes activate themselves when they see a member
with their cluster ID. The cost is three engine flushes per node for its identity.

**The first node has no `--join`,** so after a wipe it has nobody to ask. The metadata leader
therefore probes silent nodes, and nodes that find no metadata leader probe that group's voters. Both
are linear in the node count.

**Measured once:** 1,000 nodes in one process (loopback sockets, storage in memory, 128 shards, one
endpoint, a machine busy with other work) were initialized in 1.5 s and ready after 3.2 s.
