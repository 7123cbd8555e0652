# The number of background lock checks had no limit

- Found by reading the fix for [calls with short timeouts](bug-locked-job-blocks-subsecond-calls.md).
- Symptom: 50 workers that claimed with timeouts of 50 ms during an outage reached 2,234 goroutines and 22 MiB in 5 s. After a failed claim, each also made 20 reads with its expired context.
- Cause: each read or commit whose context ended started a goroutine, which waited 5 s for each unavailable shard in turn. Only the rate of calls limited their number.
- Fix: each shard has its own check, and at most 16 run per shard. The same load then peaked at 129 goroutines and 6 MiB. Both runs claimed the 7 free jobs in the first second.
- Cost: a call that ends while its shard is at the limit starts no check, so a later call finds its lock.
- Rejected without a trial: one limit per client, which the checks of an unavailable shard would exhaust.
- Test: `TestBackgroundLockChecksDoNotGrowWithTimedOutCalls`. Before the fix, 1,000 sequential reads left 1,002 goroutines.
