# An unfinished restore triggered no alert

**Found by** the fix of [the alert for an unavailable shard](bug-unavailable-shard-triggers-no-alert.md), as its limit.

**Symptom.** The cluster refused every transaction, but all groups counted as serving, so no documented alert fired. That had been accepted because `restore` reports its own failure.
But a killed command reports nothing, and `recover` can make a restore unfinished again.

**Cause.** The metric ignored the restore state, for which the metadata leader refuses timestamps.

**Fix.** That leader reports `primakv_replica_is_leader` as 0, like the leader of a closed shard. Existing alert rules need no change.

**Cost.** The alert also fires during a long restore that succeeds, when applications are refused as well.

**Test.** `TestMetricsShowAnUnfinishedRestore` failed before.
