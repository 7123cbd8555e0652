# A pending upgrade cannot be cancelled (open)

**Found by** the design of [rolling upgrades](rolling-upgrades.md), as its limit.

**How it shows.** A node is rolled back just as `upgrade finalize` begins. The cluster serves, but the new version is still pending 10 minutes later. Only an upgrade of that node completes it.

**Cause.** The other nodes have recorded the version in `FORMAT`. Cancelling would lower it again, and need attempt numbers against stale reports.

**Tests.** `TestPendingUpgradeEndsAfterARollback` is an expected failure.

**Examined, and not built.**

- Clearing the pending version alone would pass that test, but the other directories would still refuse the previous release, while the status showed no finalization.
- Lowering `FORMAT` too needs a guard against a delayed report of the raised directory, which would let a second attempt finish while that node can still be rolled back.
- An automatic cancellation contradicts the manual of the previous release, by which the finalization completes once every node has the new binary. An explicit one is a new command.
