# The upgrade test tolerated every empty claim

**Found by** an independent tester (a model) of the queue's fixes, by reading.

**Cause.** A node of c4ec086 skips a job whose entry is still locked, so the job load accepted `ErrEmpty` throughout the upgrade from that release, even when all nodes had been upgraded.

**Fix.** It accepts that error in a first attempt only if a released node may have run at the start or the end of the transaction. `TestRollingUpgrade` passes with that.
