# On three nodes, two copies from a demotion replaced the current third replica

**Found by** an independent tester (a model) of [the fix for copies from before a growth](bug-copies-from-before-a-growth.md).

**Symptom.** Nodes 2 and 3 were copied while node 1 was demoted. Node 1 returned and regained its vote, a transaction committed, and the two others restarted on the copies, without markers.
Part of the transaction was lost in 8 of 8 runs, although node 1 was current and ran throughout.

**Cause.** The copies were both voters of their configuration. The probes of node 1 made them wait for the metadata leader, but a cluster of three nodes stored no [reported commits](reported-commits.md),
on the wrong guess that a third disk with those commits would also take part in the shard's election. The new metadata leader knew none, and its answer ended the wait.

**Fix.** Every cluster of more than one node stores them.

**Test.** `TestTwoCopiesFromADemotionDoNotResumeWithoutTheirWrites` failed before. The tester's script then passed 4 of 4 runs.

**Cost.** Three nodes under load write a metadata entry about every 2 s.

**Limits,** by reasoning. The entry is stored only after `upgrade finalize`, and may lack the last 2 s. A probe of the third node must arrive within 0.7 s of the copies' start.
