# `recover` ignored the commits of a surviving metadata replica

Found by an independent tester (a model) of the [reported commits](reported-commits.md).

**Symptom.** Without a metadata leader, a false `--confirm-current` for an old copy ended in "no acknowledged write is lost", although a surviving metadata replica had the missing commit.

**Cause.** The inspection had only the commits that a metadata leader had sent to the shard's own nodes since their start.

**Fix.** Each inspection also has the commits that its node has applied, and the verdict compares the source with those of all survivors. The source of a lossless plan has every committed entry, so a true confirmation is not refuted.
Before the freeze, a slow node may describe a later commit than the shard's nodes. The second plan therefore takes the commits of the first inspection, as it does for the fences.

**Tests.** `TestRecoverRefusesASourceBelowACommitOfAMetadataReplica` failed before. `TestRecoverAcceptsALaggingReplicaBesideACommitOfAMetadataReplica` checks a true confirmation.

**Limit.** The commits refute only confirmations, not the trust of a shard that has already resumed on old disks.
