# An obsolete reported commit stopped a healthy shard

Found by an independent tester (a model) of the [reported commits](reported-commits.md), of which it is a regression.

**Symptom.** A shard resumed on two old disks while the metadata group had no leader, and acknowledged new writes. After a later restart of all nodes, it elected no leader until `recover --accept-data-loss`.

**Cause.** The metadata leader keeps the highest reported commit. The resumed shard led in a lower term, so no commit replaced the lost one, and untrusted replicas refused every log.

**Fix.** A leader whose log lacks the reported commit logs a warning, and steps down to at least that commit's term. The first entry of its successor supersedes the lost commit everywhere.
A deposed leader would adopt that term from any peer, so it needs no other treatment.

**Rejected, by reasoning.** Lowering the stored commit at a serving leader's report: a delayed report of a deposed leader would erase valid evidence, and each node's copy would need a reset too.

**Test.** `TestObsoleteReportedCommitDoesNotStopALaterRestart` failed before.

**Cost and limits.** One election after such a loss. A restart between the metadata leader's first answer and that election still stops the shard, which does lack a commit. `status` does not show the loss.
