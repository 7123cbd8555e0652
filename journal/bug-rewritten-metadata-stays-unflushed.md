# A rewritten copy of the metadata stayed unflushed

**Found by** an independent tester (a model) of [the verification of the identity](bug-recover-misses-a-damaged-identity.md).

**Symptom.** The scrub rewrote one damaged copy of an idle node's identity. The other copy was damaged 20 s later. `recover` exited with 0, and after a kill the node did not start, in 3 of 3 runs.

**Cause.** `rewriteRegion` deleted the damaged tables durably, but left their replacement in the memtable. The node had one durable copy until its next flush, and the verification found no damaged table in the copy that had none.

**Fix.** The rewrite ends with a flush, for the state of a replica too.

**Test.** `TestRewrittenCopyOutlastsDamageToTheOtherAndACrash` failed before.

**Cost.** One more flush per rewrite.
