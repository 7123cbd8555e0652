# `Prepare` in a `View` succeeded although a read had changed

**Found by** an independent tester (a model) of the clients, as a lead from reading.

**Cause.** A read-only transaction keeps no read set, so that a long scan needs no memory. `Prepare` validated that empty set, and returned a commit timestamp at which the reads did not hold.

**Fix.** It fails with `ErrInvalidArgument`, as a write does. `Begin` and `Update` validate a transaction that only reads.

**Test.** `TestPrepareInAViewIsRefused` failed before.
