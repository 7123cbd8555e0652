# A backup lost its snapshot after 10 s without a connection, or after an hour

**Found by** the developers, who had documented both as [limits](backup.md).

**Symptom.** A backup whose client was cut off for 15 s failed with "the snapshot expired", although `--timeout` allows a minute.

**Cause.** A backup used the pin of an ordinary transaction. That expires 10 s after its last renewal, lives only in the metadata leader's
memory, and is limited to an hour against leaked transactions.

**Fix.** A backup sets a pin of its own, which the metadata group replicates. It has no age limit, and expires 10 s plus `--timeout` after its last renewal.

**Cost.** A killed backup delays garbage collection for 70 s by default instead of 10 s, and a running one without limit.

**Tests.** `TestBackupOutlastsAPartitionOfItsClient` (slow) in `internal/backup`. `TestReplicatedPinLastsItsGracePeriodAcrossLeaderChanges` in
`internal/metadata` covers 97 minutes on a simulated clock; no backup of over an hour was run.
