# primakv txn retained every value that it read

**Found by** an independent tester (a model) of large inputs.

**How it showed.** 5,000 `get` lines of 1 MiB took 3.8 GB.

**Cause.** The command prints only the reads of the attempt that committed, and kept them in memory without a limit until then.

**Fix.** Each read is formatted at once. From 4 MiB, the output moves to an unlinked file in `TMPDIR`, which a retry discards.
A refusal above some size was rejected, because it would break scripts that work. So was printing at once, which would show the reads of attempts that fail.

**Cost.** Such a script needs a writable `TMPDIR` with room for its output. Otherwise it fails before its commit.

**Tests.** `TestReadsOfAScriptRetainABoundedSize` was an expected failure, with 20 MiB for 20 reads. `TestJSONOutputOfATxnHoldsOnlyItsLastAttemptAndLeavesNoFile` and
`TestReadThatCannotBeStoredFailsBeforeTheCommit` cover the file.
