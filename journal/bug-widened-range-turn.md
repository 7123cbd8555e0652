# A widened range turn covered other tenants, and a nested write livelocked

**Found by** an independent tester (a model) of the fixes to transactions, as two leads from reading the code.

**How it showed.** When the end of a scan moved from `t1/k5` to the end of `t1/`, the turn ended at `t2` (`expected: "t10"`, `actual: "t2"`). With a tag, it covered all shards.
An `Update` that ran another transaction in the widened part of its own turn made "0 commits in 9 attempts" in 30 s.

**Cause.** The common prefix of a key and the end of its prefix is shorter than that prefix. The nested write waited until the turn expired, which also let the waiting inserts commit, in every attempt.

**Fix.** The end of a prefix of the scan's start is not widened. The [pause after each turn](bug-range-turns-refuse-inserts.md) lets the next attempts run without one.

**Cost.** A nested write in the widened part still waits for one turn timeout.

**Tests.** `TestExtendToStaysWithinTheScannedPrefix`, `TestNestedWriteInAWidenedRangeTurnCommits`.
