# `Claim` returned `ErrEmpty` right after another client had rolled back its claim

**Found by** a model, which looked for the mistake of [the missed enqueue](bug-claim-misses-an-acknowledged-enqueue.md) elsewhere.

**Symptom.** 10 of 400 claims missed the only job after `Rollback` had returned on another client, and as many after an `Update` whose function had failed.

**Cause.** The release of a reservation was sent without a response, so the next scan could overtake it. Unlike a lock, a reservation has no primary that a leader could ask.

**Fix.** The release has a response. A transaction that ends with reservations returns once it has arrived, once the reservations have expired (500 ms), or when its context ends.
A one-phase commit no longer releases the keys that it has written.

**Test.** `TestClaimFindsTheJobThatAnotherClientHasJustRolledBack` failed in 3 of 3 runs before.

**Cost.** One round trip for a transaction that ends without writing an entry that its `SkipLocked` scan returned. A committed claim has none.

**What remains.** A gateway caller that ends without `Commit` leaves its reservations for their documented 500 ms, and so does a client that dies.
