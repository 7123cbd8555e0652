# An assembly ignored the free disk space

**Found by** a developer (a model) who read [the fix for concurrent snapshots](bug-concurrent-snapshots-exhaust-a-disk.md), and suspected that an assembly bypasses "one snapshot at a time", perhaps with a wrong answer.

**Refuted: a wrong answer.** There are two such rules, and an assembly obeys the one that protects data. A replica has one `incoming` transfer, each with a fresh space.
`startCopy` waits while there is one, a snapshot that arrives aborts the assembly's, and `isAssembling` and `writeIncomingSpace` then discard its results.
`installAssembly` ends the leadership first, and no chunk is accepted during an installation. `TestAssemblySurvivesCrashesAndLostMessages` compares the stored values after such interleavings.

**Confirmed: an outage.** The other rule limits a node with a critical disk to one transfer, and only received chunks checked it, or the free space at all.
In virtual time, three assemblies wrote to one critical disk at once, and one wrote to a disk with 4 MiB. A real node blocks in a write that finds no space, with all of its shards. That was not run on real processes.

**Fix.** Each page of an assembly passes the same check as the chunks of a snapshot. A refused assembly frees its space, and retries after about 2 s.
Its leader passes the leadership to the voter with the most free space, since it would otherwise retry for ever beside a node that has room.

**Failed attempt.** A plain step-down made two full nodes win in turn for 40 terms.

**Cost.** Nobody knows the size of an assembly in advance. If no node has room, each attempt takes a disk to between about 10 and 42 MiB before it frees the space.

**Tests.** `TestAssemblyWritesNothingToAnExhaustedDisk`, `TestAssemblyMovesToTheNodeWithDiskSpace` and `TestOnlyOneAssemblyAtATimeUsesACriticalDisk`, all of which failed before.

## That fix was incomplete

**Found by** an independent tester (a model) of recent fixes, on ext4 with a shard of 153 MiB and about 100 MiB free on two nodes. The leader wrote until its disk was full and its node blocked, and the shard stayed down beside a node with 547 MiB.

**Cause.** The check covered only the next page, but `mvcc.Importer` writes nothing until it has a batch of 8 MiB or more. The importer of the tests writes each record at once, and their free space is constant.

**Fix.** The check also counts the records that the assembly has imported, up to 32 MiB: the batch that is being collected, and the previous one, which the measurement may not include.
The tester's scenario then passed in 4 of 4 runs, with three amounts of free space and memory limits of 256 MiB and 2 GiB.

**Cost.** An assembly needs up to 32 MiB more than before. A leader that another program's writes block during an assembly is still not replaced by a damaged peer; that was read, not run.

**Test.** `TestAssemblyCountsTheRecordsThatItsImporterBuffers`, which failed before.
