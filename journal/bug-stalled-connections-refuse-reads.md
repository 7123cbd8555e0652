# The reads of stalled connections made a shard refuse those of other clients

**Found by** a tester (a model) who read the code. It was shown on one shard's leader, not on processes.

**Symptom.** After connections had stopped receiving, the reads of other clients got `ErrOverloaded`.

**Cause.** A read whose connection fills during [its confirmation](leader-rollback.md) waited without a timeout, in the count and the budget that every read needs.

**Fix.** It gets `BLOCKED` 500 ms after its arrival, like other waiters, [if half of that room is used](bug-reads-starve-on-a-slow-link.md). Its sender repeats it once it has received the backlog.

**Cost.** A client on a slow link sends some reads twice. Stalled connections can still hold the budget for those 500 ms.

**Test.** `TestReadsOfAStalledConnectionLeaveRoomForOthers` failed before.
