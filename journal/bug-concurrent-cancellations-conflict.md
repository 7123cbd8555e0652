# Cancellations of jobs with one ready time conflicted with each other

**How it showed.** With the race detector on busy CPUs, `TestApply/cancels_of_one_ready_time` had not ended after 10 minutes.

**Cause.** A cancellation scans for its job's entry. In a serializable transaction that range is a read, so concurrent batches aborted each other with their deletions.
After 1 s a batch splits 16 ways, and each part repeats the scan of 9,000 entries.

**Wrong guess.** That the scan alone exceeded the second. Restarting the timeout at each scanned entry changed nothing: the test still had not ended after 75 s.

**Fix.** A batch with a cancellation has snapshot isolation. Each operation in it writes the keys that decide its change. The test then took 8 s.
