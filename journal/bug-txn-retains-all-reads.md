# primakv txn retains every value that it reads (open)

**Found by** an independent tester (a model) of large inputs.

**How it shows.** 5,000 `get` lines of 1 MiB took 3.8 GB. In the test, 20 reads of one such value retain 20 MiB.

**Cause.** The command prints only the reads of the attempt that committed, and keeps them in memory without a limit until then.

**Test.** `TestReadsOfAScriptRetainABoundedSize` is an expected failure.
