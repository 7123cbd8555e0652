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

**Cost.** Nobody knows the size of an assembly in advance. If no node has room, each attempt takes a disk to about 10 MiB before it frees the space.

**Tests.** `TestAssemblyWritesNothingToAnExhaustedDisk`, `TestAssemblyMovesToTheNodeWithDiskSpace` and `TestOnlyOneAssemblyAtATimeUsesACriticalDisk`, all of which failed before.
