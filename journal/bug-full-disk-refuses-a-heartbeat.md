# A full disk refuses a heartbeat

`TestQueueDrainsAfterARestartAtZeroFreeBytes` failed once in CI and once in 48 repetitions: a job's transaction got `ErrDiskFull` while the queue drained.
Both times a disk was below two thirds of its reserve, where a transaction may add only a small allowance. The release measures growth in the same way.

**Cause.** A heartbeat moves the entry of a lease. If the claim's lock on the old entry was still undecided, the deletion got no credit for that value,
so the new entry counted as growth: 4,037 bytes against an allowance of 396. A build that applied the allowance at every full disk, and printed the refused prewrite, showed that in one of 31 runs.

**Fix.** A deletion that meets an undecided lock is measured after it has waited for that lock, as a put already was. `TestMoveOfALockedValueWaitsForItsOutcomeOnAFullDisk` covers it.

**Wrong guess.** A delayed claim might put the record of a job that another worker has since finished and deleted. No run showed that, but a script did:
the put got `ErrDiskFull` instead of a conflict, which `Update` would have retried. It now conflicts (`TestOverwriteOfAValueDeletedSinceItsReadConflictsOnAFullDisk`).
