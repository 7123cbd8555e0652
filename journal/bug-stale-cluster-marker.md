# A stale cluster marker kept a wiped node out of its own cluster

**Found by** an independent tester (a model) of [that marker](bug-wiped-node-joins-a-cluster-that-has-both-seeds.md). No release had it.

**How it showed.** A cluster was recreated on the same paths while `/var/tmp` was full or read-only. Later a node was wiped while a seed was down, and waited for that seed, because its marker named the first cluster.

**Cause.** The marker was written once per start, and a failure left the earlier ID.

**Fix.** The node deletes a marker with another ID before it writes its own, and repeats a failed write every second. If the directory stays read-only until the wipe, the node still waits for all seeds, and its log names `--cluster-id`.

**Test.** `TestFailedWriteOfTheClusterMarkerKeepsNoEarlierID` failed before.
