# The simulator's check of a restart failed although commits had resumed

**Symptom.** Seed 1 of `TestDamageBesideStoredLockValues` reported no commit for 3.1 s after a restart, once a change of messages had altered its schedule.

**Cause.** All groups had leaders 0.4 s after the restart. The checking transaction makes six reads in sequence, which took 140 ms since each waits for a quorum. That seed retains versions
for 50 ms, and a transaction gets a pin only after 500 ms, so all 13 attempts ended with a correct `ErrTxnTooOld`. A node's retention is far above 500 ms.

**Fix.** After that error, the check commits the same writes to all shards without the reads. Its limit of 3 s and the seeds are unchanged, and the history's last transaction still reads every key.

**Failed attempt.** An older open transaction does not protect the later ones, because a pin also lasts only for the retention.
