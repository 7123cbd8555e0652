# The metadata group stayed stopped although its checkpoint was readable

**Found by** the simulator (seed 9266). A simpler form was then reproduced on real processes.

**Symptom.** The metadata group had two voters and an intact learner. One voter lost its disk, and the other had a damaged table.
The damaged one led, but could send no snapshot to the empty one, and so could not commit the learner's promotion. The cluster issued no timestamps from then on.
Three real nodes also stayed stopped after each had lost one of the two tables with that checkpoint, although three copies were readable.

**Cause.** A damaged leader without a successor assembles a checkpoint from all replicas ([bug-damage-beside-lost-disk.md](bug-damage-beside-lost-disk.md)).
The metadata group was excluded, because its checkpoint is one value, with no ranges to combine. But an assembly is also the only way to use the checkpoint
of a replica that cannot serve as the leader: a learner, a removed replica, or a damaged one.

**Fix.** The group has a record format with one record (`internal/metadata/record_format.go`). The assembly itself is unchanged, as are all stored formats and messages.
The simulator no longer excuses a stopped metadata group whose damaged replica can still read a current copy.

**Safety.** The group tracks no changed ranges, so the record is accepted only from a checkpoint at the target's index. A replica with an earlier one must first apply its log.
The new code runs only under a damaged leader that has found no successor, which served nothing before. It costs nothing otherwise.

**Wrong guess.** The seed was taken for a regression of 0ab99a5, after which a damaged leader adds no learner. But its learner was added before the damage,
and the first two tests below also fail on the parent of that commit.

**Limit.** The group stays stopped if no replica can read the latest checkpoint or apply its log that far.

**Tests.** `TestMetadataGroupRecoversFromTheCheckpointOfALearner` and `TestMetadataGroupDamagedOnEveryNodeRecovers` failed with `no leader of the metadata group`.
`TestMetadataGroupDamagedOnEveryNodeIsRepaired` runs real nodes, and timed out after 90 s. `TestMetadataGroupRefusesAnEarlierCheckpoint` guards against a stale state.
In a simulator patched to enable damage in every run, and to direct the damage of all replicas at the metadata group, 1,500 seeds passed, of which 480 began an assembly.
