# Under a quota, nodes filled it without a warning and could not restart

**Found by** an independent tester (a model) of the nodes' reports.

**How it showed.** On btrfs subvolumes with a quota, writes timed out while `status` showed 3 GiB free. No deletion committed, and a start failed at `LOCK`.

**Cause.** `statfs` does not show the quota.

**Fix.** While the file system refuses a write or the growth of the ballast, only the ballast counts as free, which is below the reserve. A start that cannot open `LOCK` releases some of it.

**What failed.** With only that, nodes waited for space beside a ballast of 140 MiB. At its quota, btrfs refuses even a truncation, and permits only a deletion. The ballast is now deleted in that case, and grows again.

**Tests.** `TestRefusedBallastRevealsAQuota` and `TestBallastThatCannotBeTruncatedIsDeleted`. The retry of `LOCK` has no test, and ran only in the tester's scenario.

**Cost.** There is no `low disk` before `full disk`, since a quota shows only when it is reached. User and group quotas were not tried.
