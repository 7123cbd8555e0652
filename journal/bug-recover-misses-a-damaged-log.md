# `recover` reported no loss beside a damaged log

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** One record in the log of the only survivor was damaged, and nothing had read it. `recover` exited with 0 and advised replacing the lost nodes, whose directories were intact.
The survivor read the record for a new replica, and moved its store aside. About 580 of 1,610 keys remained.

**Cause.** A copy is a checkpoint and the log after it, but [the verification](bug-failed-copy-blocks-recover.md) read only the tables.

**Fix.** A node first reads its whole retained log from the device (`Log.Verify`), which unlike `Log.Read` does not stop it at damage. Damage counts for every replica on the node, because
a restart refuses the whole log. If another node has no intact copy, the command exits with 1, and advises a backup, which the running node serves from memory, and keeping the lost nodes' directories.
`status` does not know of that damage, so it no longer advises starting the retired nodes on empty directories before the replicas are back.

**Not attempted.** Repairing the log by a checkpoint of every replica. The damaged segment would have to be released before any peer asks for its entries, which changes the retention rules.

**Cost.** The command reads the retained log of each node that it verifies.

**Tests.** `TestRecoverReportsNoSuccessBesideADamagedLogOfAnOnlyCopy`, which failed before, `TestRecoverAcceptsAnIntactCopyBesideADamagedLog` and `TestVerifyReportsDamageToAnOpenLog`.

**Limits.** Pebble's manifest was not read until [a later fix](bug-recover-trusts-an-unverified-copy.md).
