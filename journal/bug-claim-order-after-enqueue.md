# A claim skipped an acknowledged, earlier job

**Found by** an independent tester (a model) of recorded histories.

**How it showed.** One client enqueued a job with an earlier `ReadyAt` and claimed at once. It got the later job in about 85 of 100 rounds.

**Cause.** A `SkipLocked` scan merged committed puts whose `Finalize` was not applied only into its last page.

**Fix.** Every page merges those in the range that it examined.

**Test.** The script `scan_released_puts` of `internal/shard`.
