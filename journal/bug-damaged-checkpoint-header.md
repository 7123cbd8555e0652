# One damaged header stopped an only replica

**Found by** the author of `bug-only-replica-loops-on-logged-commit.md`. A shard with a damaged manifest served no key. The metadata group's checkpoint, which is one value, had the same fault, and all shards depend on it.

**Cause.** Each was stored once, and a replica cannot open without it.

**Fix.** A checkpoint writes a second copy in the same batch, under another first byte and so in another table (`engine.DuplicatedKey`). A reader uses it only after damage, which the engine still records, so a replica with peers is repaired as before.
A checkpoint of an earlier version has no copy, and its damage stays an error.

**Cost.** The header, which holds the locks except for their large values, takes twice the space in each checkpoint's batch. The effect on speed and memory was not measured.

**Tests.** `TestOnlyReplicaOpensWithDamagedHeader` and `TestOpenWithDamagedCheckpointRestoresLatestState`. Before the fix: `space 1 is damaged: simulated checksum mismatch`.
