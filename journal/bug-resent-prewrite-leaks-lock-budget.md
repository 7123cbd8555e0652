# A resent large prewrite leaked its memory reservation

**Found by** an independent tester (a model) of the fixes to the transport and the memory limit. After 20 s of resets of a client's connections,
an idle cluster of 256 MiB nodes refused every write of 16 KiB or more.

**Cause.** A leader merges a resent prewrite with the proposed one by replacing that request's responder. For a large prewrite the responder
is its admission, and only a reply through it releases the reservation. A copy that had been admitted itself, and had waited for a lock, had the same effect.

**Fix.** The proposed request keeps its admission, which gets the new responder. The admission of a copy is released. No other code replaces a responder.

**Tests.** `TestCopyOfALargePrewriteLeavesNoReservation`, `TestCopiesThatWaitedForALockLeaveNoReservation`.
