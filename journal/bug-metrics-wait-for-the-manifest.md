# `/metrics` did not answer while a write of the manifest waited for disk space

**Found by** an independent reviewer (a model) of the tests.

**Symptom.** `TestLargeLogIsCheckpointedAfterAnotherProgramFillsTheDisk` hung in a request for `/metrics`, which has no timeout. So did the metrics that report the full disk.

**Cause.** Pebble's `DB.Metrics` takes the lock of the manifest. A compaction held it while its write of the manifest waited for space.

**Fix.** The scrapes share one call of `DB.Metrics`. After 1 s they report the previous `engine_*` values beside the current other metrics.

**Test.** `TestGetMetricsReturnsDuringABlockedManifestWrite` fails without the fix.
