# A rerun of `restore` after `recover` lacked keys, or overwrote acknowledged writes

**Found by** the model that made the two earlier fixes of restores across recoveries, as their remaining cases.

**How it showed.** A shard lost keys just before it recorded the end of the load, and the rerun succeeded without them. After recoveries had discarded
every record of that end, the rerun replaced an application's values. Two more cases appeared during the fix: a run whose last request waited for a
`recover` succeeded without the lost keys, and so did the rerun of a run that had stored `RESTORE_LOADED`, with 21 of 100 keys.

**Cause.** A rerun took a record in one group as evidence of the data in another, but forced elections roll each group back independently.

**Fix.** Each group keeps a prefix of its own log, so a run decides for each shard from that shard's records alone (`internal/backup/shard_state.go`).

- A shard records the end only in the epoch in which it received its keys. One with that record is skipped.
- Applying an application's prewrite raises `application_write_ts`, so that evidence is lost only with the write. A shard without such a write since
  the start of the load gets all of its keys again.
- Any other shard refuses the restore's prewrites. The run checks that it has every key, and otherwise admits applications and fails.
- The last step before a success asks every shard for its record. A loss after that is a loss of acknowledged commits, which `recover` announces.

**Options not taken.** Writing only absent keys brings back deleted ones, whose tombstones are collected. Refusing every rerun after a forced election
gives up restores that no application has touched.

**Cost.** One comparison per applied prewrite, and one more entry per shard and restore. A rerun cannot tell a lost key from a deleted one on a shard
of the third kind, and fails for both. A signal during the last step takes effect up to 5 s late.

**Tests,** with their failures before the fix:

| test | failure |
| --- | --- |
| `TestRerunLoadsKeysThatRecoverLostJustBeforeTheEndRecord`, `TestRerunLoadsKeysThatRecoverLostAfterTheFinalState` | `Not equal`, with keys missing |
| `TestRerunKeepsWritesAfterRecoveriesLostEveryEndRecord` | `actual: {"key0":"restored", ...` |
| `TestRerunKeepsADeletionAndFailsAfterRecoveriesLostEveryEndRecord` | `An error is expected but got nil` |
| `TestRestoreAcrossLossyRecoverSucceedsOnlyWithAllKeys/step_3` | `Expected error with "the restore is incomplete" in chain but got nil` |
| script `restore_after_application` | `prewrite 60: committed at=61` |
