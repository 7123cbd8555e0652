# The test of a renewal in an outage failed in its setup

**Found by** a full CI run on a loaded machine: `TestRenewalOfABatchPassesAJobOnAnUnavailableShard` lost all 6 setups, and reported claims that had lost their locks.

**Cause.** They had not. The test delays the renewal by a transaction that deletes a lease behind the claim's lock. That transaction had a snapshot, so it correctly conflicted whenever the claim's commit timestamp was the later one.

**Wrong guess.** That locking the primary first had caused it. In 3 runs each, 13 of 25 setups were lost before that change, and 16 of 28 after it.

**Fix.** The deletion is blind. In 5 runs, 1 of 21 setups was lost. The fault, its timing, the limit of setups and the assertions are unchanged.
