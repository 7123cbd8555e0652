# The loss of a source during `recover` needs `--accept-data-loss` (open)

**Found by** an independent tester (a model) of the fixes, on real nodes.

**Symptom.** A shard's source dies after the nodes have started a generation, and before another voter has an entry of it. The repeated command refuses, although two of three voters are intact.
With `--accept-data-loss`, it loses nothing, but reports a possible loss of all commits.

**Cause.** `coversGeneration` accepts a log of the previous generation only if that generation's source is intact. `PendingRecovery` stores the sources, but not the voters.
The placement is no substitute, because the source may have been the only voter.

**Left to try.** Store the voters of each restart at cluster version 5. The generation has committed nothing if intact replicas without an entry of it intersect all of their majorities.
That alone is not enough: those voters may lag by more than one generation, and only the lost source is known to have had the entries of the last one that served, so the map must name that one too.
No fix was attempted: the refusal is on the safe side, and the change relaxes the rule that prevents an unreported loss.

**Test.** `TestLossOfTheSourceAtTheStartOfAGenerationLosesNothing` is an expected failure.
