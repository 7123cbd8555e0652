# A new leader accepted writes on a full disk

**Found by** a failure of `TestRestoreWaitsForDiskSpaceUntilItsTimeout` on a busy machine: a restore right after `init` succeeded on a disk below its reserve.

**Cause.** A replica first examined the disks of its group at its first tick, and a single voter leads before that. Until then, no disk limited the shard.

**Fix.** A replica also examines them when it is elected.

**Test.** `TestFirstWriteOfALeaderIsRefusedOnAFullDisk`.
