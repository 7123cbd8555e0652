# One second of read errors closed every replica until a restart

**Found by** an independent tester (a model) of disk faults. Reads of tables failed for 1 s on three nodes during a scrub. No shard served afterward, and `status` advised a restore over intact data.

**Cause.** The scrub took one EIO for damage, only the deletion of a space ended its damage, and only a shard's only replica ever reopened its state machine.

**Fix.** The engine repeats a failed read every second. Once it succeeds, the damage ends, a new scrub starts, and the replica restarts from its checkpoint.
The scrub also waits 2 s and reads again before it reports an I/O error. `status` names the disks before it advises a restore. Wrong bytes remain damage until a repair.

**Cost.** The scrub reports a bad sector 2 s later.

**Tests.** `TestDamageEndsWhenFailedReadSucceeds`, `TestGroupResumesWhenDamageOfAllReplicasEnds`, `TestDamageMayEndAtAnyPointOfItsRepair`.
