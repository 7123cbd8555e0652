# One job woke up to 60 workers

**Found by** an independent check (a model), as a test that failed 33 of 149 runs. That test was then changed to avoid the race.

**How it showed.** An enqueue that overlapped other workers' first scans caused a claim attempt for each of those scans.

**Cause.** Every empty scan passed a free entry's offer on, in case its worker had lost its own entry to the one that was woken for the later entry.

**Fix.** That race needs two offers at once. An offer is now passed on only if another entry of its range had one when it was made, and not twice in a row.

**Test.** The script `watch_one_wakeup` of `internal/shard`. `TestWaitAndClaim`, subtest "one wake-up", has its original form again, and passed 40 of 40 runs.
