# Idle connections still ended a node whose log had grown

**Found by** an independent tester (a model) of the fixes to storage.

**How it showed.** With `RLIMIT_NOFILE` 1,024, a dead follower and connections at their bound, a node exited with "too many open files" after 2.5 GiB of writes.

**Cause.** The log kept every segment open, up to 512 of them, but its share of the descriptors was a constant.

**Fix.** A segment is open only while it is written or read. A read of an earlier segment costs an `open` and a `close`.

**Rejected.** Closing connections as the log grows: busy ones cannot be closed, and a long log alone could exceed a small limit.

**Test.** `TestOpenFileCountIsIndependentOfTheLogSize`.
