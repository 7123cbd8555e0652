# After a recovery, `primakv_replica_term` never changed

**Found by** an independent tester (a model) of the status and the metrics.

**Cause.** The generation fills the high bits of a term, and a `float64` of that size has steps of 512.

**Fix.** The metric has the term within its generation, and `primakv_replica_generation` the rest.

**Test.** `TestTermMetricIsExactInALaterGeneration`.
