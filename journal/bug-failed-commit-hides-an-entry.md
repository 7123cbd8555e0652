# The lock of a failed commit hid an entry from another client's scan

- Found by an independent tester (a model) of the queue fixes. One client's `Update` deleted a queue's only entry and returned `ErrConditionFailed`. Another client's `SkipLocked` scan was then empty, in 443 and 495 of 1,200 tries. The previous release has the bug too.
- Cause: [an empty scan](empty-scans.md) assumes that no caller learns an outcome before the primary has it. A failed commit returned while its `Abort` was in flight, unless its own transaction had a `SkipLocked` scan.
- Fix: every failed commit that has sent a prewrite waits for the primary's response to its `Abort`. It does not wait for a primary that is known to be unreachable, nor for a repetition of the `Abort`.
- Result on three server processes: 0 of 1,200 scans were empty, and 0 of 12,800 with the other key as the primary.
- Tests: `TestFailedCommitReturnsAfterThePrimaryHasAborted` and `TestFailedCommitDoesNotWaitForARepeatedAbort`. Both failed before the fix. The coordinator tests that expected the error before the response now expect it after.
- Cost: a failed commit, a conflict included, takes one more round trip and one replication of the primary's shard, and keeps its spans that long. If the primary stops at that moment, it takes up to one request timeout. Throughput was not measured.
- Limits: a cancelled commit, or one whose primary does not answer, returns before its abort, and its locks count as those of a running transaction until then. By reading, a prewrite that is delayed past the abort also hides its keys until the `Finalize` behind it arrives; that was not observed.
