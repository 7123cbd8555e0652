# An undone claim moved its job behind the others with the same `ReadyAt`

**Found by** an independent tester (a model) of the clients and the job queue.

**Symptom.** After `Close` during `WaitAndClaim`, five jobs with one `ReadyAt` ran as 2 3 4 5 1.

**Cause.** The release kept `ReadyAt`, but gave the entry a new sequence. The Python and Node.js workers did the same.

**Fix.** The claimer remembers the sequence (the examples: the key) of the entry that it has removed, and the release writes it again.
An entry of the first version has none and gets 0 in Go, which keeps it ahead of later jobs.

**Tests.** `TestUndoneClaimKeepsItsPosition` and `TestExampleWorkersReturnAnUndoneClaimToItsPosition`. All cases failed before.

**Cost.** After a claim of unknown outcome, an example worker passes the restored entry until its next probe, about 2 s later, as it does if that claim has aborted.

**Open: after a requeue.** If `RequeueStalled` has made the job `Ready`, it keeps the `ReadyAt` of the requeue, as after a crash, in all three languages.
`TestUndoneClaimKeepsItsPositionAfterARequeue` and `TestUndoneClaimKeepsItsPositionAfterARequeueIntoAnotherPartition` are expected failures. The Python and Node.js workers have no test of this.

**Failed attempt.** In 11c19a1f, the Go release scanned for the new entry and moved it back. That [removed the retry delay of another job](bug-late-release-removes-a-retry-delay.md), and was undone.
It also missed a requeue under another partition count, and [two undone claims](bug-two-undone-claims-lose-the-position.md).

**Limit.** A Go worker puts the entry into the partition that its own `Config.Partitions` selects, as for every other move.
