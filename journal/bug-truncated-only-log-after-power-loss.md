# After a power loss, a single node started on a truncated log

**Found by** an independent tester (a model) of suspected bugs, from a limit in [bug-truncated-only-log.md](bug-truncated-only-log.md).

**Symptom.** A power loss and damage to the last segment lost 1,000 of 2,000 acknowledged writes without a warning.

**Cause.** The durable end was written to the log's manifest, but not synced. After a power loss, the damage looked like a torn tail.

**Fix.** The log of an only copy syncs the manifest before it acknowledges. The two syncs cannot overlap: a manifest that is ahead of its segment
would turn a plain power loss into a refusal to start. A background sync was rejected, because it only shortens the window.

**Cost.** A cluster of one node needs two syncs per group of commits instead of one. Other clusters are unchanged.

**Test.** `TestTruncationCheckDetectsLostRecordAfterPowerLoss`.
