# With 128 shards, a start on a full disk served no read

**Found by** an independent tester (a model) of upgrades.

**How it showed.** After an earlier release had filled the disk, 8 of 12 starts never finished applying their logs. A flush waited for space, and the checkpoints for that flush.

**Cause.** A full disk lowers the budget of versions to 4 MiB, or 32 KiB for each of 128 stores. A checkpoint of up to 64 KiB may start without room, so that expired versions can always be deleted.
Each store therefore stopped at 32 KiB, took such a checkpoint, and repeated that until the disk was full. The first guess, that memtables hide finished checkpoints, is real but at most 1/8 of the free space.

**Fix.** A store stops, or takes a checkpoint to release memory, only if that checkpoint fits or the configured memory is used up. The check of the room now leaves that 1/8 to the memtables.

**Test.** `TestManyStoresOnAFullDiskKeepTheirLogInMemory`.

**Cost.** None was measured. The log must still fit the configured memory.
