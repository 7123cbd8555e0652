# A pending upgrade cannot be cancelled (open)

**Found by** the design of [rolling upgrades](rolling-upgrades.md), as its limit.

**How it shows.** A node is rolled back just as `upgrade finalize` begins. The cluster serves, but the new version is still pending 10 minutes later. Only an upgrade of that node completes it.

**Cause.** The other nodes have recorded the version in `FORMAT`. Cancelling would lower it again, and need attempt numbers against stale reports.

**Tests.** `TestPendingUpgradeEndsAfterARollback` is an expected failure. No fix was attempted in this release.
