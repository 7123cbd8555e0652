# An assembled checkpoint lacked the stored values of large locks

**Found by** an independent tester (a model) of damaged tables. After three replicas were repaired by an assembly, the commit of a transaction of at least 16 KiB
made two nodes panic, and again at every start. The assembly had replaced the only tables with the values.

**Cause.** Two changes met: the export listed its sections, and the lock values got a new engine prefix that the list lacked. Nothing noticed an omitted prefix.

**Fix.** Lock values are a section, and their additions and removals count as changes, so an earlier checkpoint cannot supply them wrongly. An exporter refuses a checkpoint with a readable key
outside `exportedPrefixes`. The shard's importer refuses a result that lacks a value that its locks name, before that replaces any table.

The other readers of a checkpoint needed no change. A snapshot copies the whole space, the scrub reads whole tables, a purge deletes only data keys, and checksums and backups read committed values.

**A trap.** `TakeChanges` precedes `BeginCheckpoint`, which was where the shard handed its values to the store, so the additions would have been missed.
A first simulator test, with large values and damage at random times, passed without the fix. It now waits for a checkpoint that has lock values.

**Tests,** with their failures before the fix:

- `TestCommitAfterAssemblyAppliesStoredLockValues`: `panic: mvcc: the checkpoint lacks the value of mutation 1 of txn 10`. `TestDamageBesideStoredLockValues`: the same panic, at seed 13.
- `TestImporterRefusesCheckpointThatLacksLockValues`: `An error is expected but got nil`.
- `TestChangesOfCheckpointCoverExactlyItsAddedAndRemovedLockValues`: `Should be true`.
- `TestImporterWritesLockValuesInBoundedBatches`: `"0" is not greater than or equal to "16"`.
- `TestExporterRefusesCheckpointWithUnknownKindOfKey`: `expected: []byte{0x61}, actual: []byte{0x62}`.
