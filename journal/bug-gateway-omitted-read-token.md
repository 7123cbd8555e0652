# A gateway commit that omits some read tokens is not serializable (open)

**Found by** the developers, who had documented it.

**Symptom.** Two transactions can each overwrite a key that the other has read, if one omits the token of that read.

**Why it stays.** Any node serves any `Read`, and neither it nor the shard records one for the transaction. A `Commit` that omits a token is therefore
byte for byte the `Commit` of a transaction that never made that read, and finds the same stored state. No check can refuse one and accept the other.

Two other designs were considered and not built. A `txn` that changes with each read moves the mistake to sending an earlier `txn`, and forbids
parallel reads. Recording each read on the primary's shard makes it a replicated write, also in transactions that only read.

**Test.** `TestCommitThatOmitsAReadTokenIsSerializable` in `internal/gateway` is the expected failure.
