# After a backward clock step, every new job was delayed

**Found by** an independent tester (a model) who followed bug reports of similar stores.

**How it showed.** A producer's clock had been an hour ahead. After its correction, each job without `ReadyAt` was due in an hour.

**Cause.** The default `ReadyAt` came from the clock that never decreases. The Python and Node.js producers did the same.

**Fix.** `ReadyAt` is the wall clock. Only `SEQUENCE`, which orders jobs of equal `ReadyAt`, still never decreases. Jobs on both sides of a backward step are now ordered by their `ReadyAt`.

**Test.** `TestEnqueueAfterBackwardClockStepIsDueAtOnce`; `TestExampleProducersFollowABackwardClockStep`.
