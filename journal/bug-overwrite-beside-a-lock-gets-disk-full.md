# An overwrite of the same size got `ErrDiskFull` beside an abandoned commit

**Found by** an independent tester (a model) of earlier testers' leads.

**Symptom.** Below the reserve, 20 of 20 blind overwrites were refused while the key's committed value was still in a lock.

**Cause.** The leader measured a prewrite's growth before it waited for locks, and took a key with an undecided lock for absent.

**Fix.** A put that meets an undecided lock is not refused. It stops at that lock anyway, and is measured again once the outcome is known.
An add to a key that exists only in such a lock counts as no growth: adds do not wait for each other, and the first was admitted with the key.

**Test.** `TestOverwriteOnAFullDiskIsMeasuredAfterTheOutcomeOfALock`, for both outcomes, and `TestAddOnAFullDiskIsAdmittedBesideTheLockThatCreatesItsKey`.
