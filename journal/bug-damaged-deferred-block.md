# One flipped bit per replica, each in a different recently written key, stopped a shard

**Found by** an independent tester (a model) of damaged tables. Each row had two intact copies, but the leader logged that a key range had no readable copy.

**Cause.** The rows were in the blocks of deferred items, which are not addressed by key. Any key may be in a damaged block, so the replica could export no key, and could not open to replay its log.

**Fix.** A checkpoint stores the XOR parity of its deferred blocks, in four interleaved groups, under a prefix of its own. A reader rebuilds one damaged block per group. That also lets an only replica open.
A checkpoint without parity is read as before, so the format keeps its version.

**Rejected.** Blocks in order of key would limit the unknown keys to a range, but the other replicas' checkpoints are usually earlier, and they must open to catch up on exactly those keys.
A second copy would add up to 24 MiB to each checkpoint.

**Cost.** Four more blocks per checkpoint, each as large as the largest of its group: about 32 KiB, or one large value. The effect on speed was not measured.

**Limit.** Two damaged blocks of one group, or the loss of their table, still made all keys of that replica unreadable. A second copy has [replaced the parity](bug-damaged-deferred-table.md) for that reason.

**Test.** `TestAdjacentDamagedBlocksOfDeferredItemsLoseNoKey`. Before the fix: `space 1 is damaged: simulated checksum mismatch`, for block 0.
