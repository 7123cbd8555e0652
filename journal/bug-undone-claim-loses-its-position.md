# An undone claim moved its job behind the others with the same `ReadyAt`

**Found by** an independent tester (a model) of the clients and the job queue.

**Symptom.** After `Close` during `WaitAndClaim`, five jobs with one `ReadyAt` ran as 2 3 4 5 1.

**Cause.** The release kept `ReadyAt`, but gave the entry a new sequence. The Python and Node.js workers did the same.

**Fix.** The claimer remembers the sequence (the examples: the key) of the entry that it has removed, and the release writes it again.
An entry of the first version has none and gets 0 in Go, which keeps it ahead of later jobs.

**Tests.** `TestUndoneClaimKeepsItsPosition` and `TestExampleWorkersReturnAnUndoneClaimToItsPosition`. All cases failed before.

**Cost.** After a claim of unknown outcome, an example worker passes the restored entry until its next probe, about 2 s later, as it does if that claim has aborted.

**After a requeue.** If `RequeueStalled` has made the job `Ready` and nobody has claimed it since, the Go release scans for the new entry and moves it back.
`TestLateRelease/returns_a_requeued_job_to_its_position` failed before. That release now also needs the shard of the `Ready` index.

**Limits.** It scans only the partition that its own `Config.Partitions` selects, since a release that scanned all could wait for any shard. If the maintenance has chosen another
(`TestUndoneClaimKeepsItsPositionAfterARequeueIntoAnotherPartition`), the job keeps the `ReadyAt` of the requeue, as after a crash. The Python and Node.js workers do not scan at all; that was not attempted.
A Go worker puts the entry into the partition that its own `Config.Partitions` selects, as for every other move.
