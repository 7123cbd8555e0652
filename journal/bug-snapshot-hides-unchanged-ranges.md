# A leader that came from a snapshot refused a removed replica's copy

**Found by** a failure of `TestShardIsRepairedFromARemovedReplica` in a full test run. With a random delay of up to 5 s before the new node's start, 15 of 46 runs failed, some of them possibly on a full disk.

**Symptom.** All members were damaged, and the shard stayed stopped although a removed replica had every key.

**Cause.** A snapshot omits the map of changes, so its recipient treats every record as changed at the snapshot's index. If that index follows the removal and the recipient leads the assembly,
the removed replica appears outdated. The test had been too fast for a later checkpoint, until a new node began to wait 6 s beside a dead seed.

**Wrong guesses.** That the chain starts of data keys, or the garbage collection, had marked the keys as changed. A trace of the refused pages showed an empty map instead.

**Fix.** The assembly also uses the maps of the other checkpoints at its target's position, which their pages already carry. Sending the map with a snapshot would have changed that message.

**Test.** `TestRemovedReplicaSuppliesValueToALeaderThatInstalledASnapshot`. Its first two forms passed without the fix, presumably because a snapshot repaired a member.
With the fix, 42 of 42 runs with that random delay passed.
