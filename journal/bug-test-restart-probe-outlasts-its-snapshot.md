# The simulator's check of a restart failed although commits had resumed

**Symptom.** Seed 1 of `TestDamageBesideStoredLockValues` reported no commit for 3.1 s after a restart, once a change of messages had altered its schedule.

**Cause.** All groups had leaders 0.4 s after the restart. The checking transaction makes six reads in sequence, which took 140 ms since each waits for a quorum. That seed retains versions
for 50 ms, and a transaction gets a pin only after 500 ms, so all 13 attempts ended with a correct `ErrTxnTooOld`. A node's retention is far above 500 ms.

**Fix.** After that error, `commitFinalTxn` gives each scan a transaction of its own, with the writes to all shards and the read of the counters. All must commit within the same 3 s, and the seeds are unchanged.
`restart.go` is again that of c4ec086. It passed 800 further seeds, of which 356 had such a restart, and 200 seeds of `TestDamageBesideStoredLockValues`.

**A fix that was too weak.** At first, the check fell back to the writes alone. An independent tester (a model) noticed that reads which stall for longer than the retention would then pass.

**Failed attempt.** An older open transaction does not protect the later ones, because a pin also lasts only for the retention.
