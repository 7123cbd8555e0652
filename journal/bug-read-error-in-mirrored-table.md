# A transient read error in a table of mirrored metadata stopped a running node

**Found by** an independent tester (a model) of the storage fixes. With 30% of the reads of tables failing for 1 s, a node exited and advised a start on an empty directory. No byte was damaged.

**Cause.** Every read that met EIO in a mirrored table stopped the node, on the assumption that only its start reads those tables. The sender of a snapshot also reads the replica's state there.

**Fix.** Only the reads of a node's start, which have no caller that could recover, stop it. Any other gets a `DamageError`, so a snapshot is sent again later, while the engine rewrites the table from its second copy.
The message of a failed start names the table and omits Pebble's `<corruption detail carrier>`.

**Test.** `TestReadErrorInMirroredTableInterruptsOnlyItsReader`.
