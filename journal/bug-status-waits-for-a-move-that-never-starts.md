# `status` waited for a move that never started

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With five nodes in three zones, `.ready` stayed false after the replacement of a dead node, with the advice to wait.

**Cause.** `status` predicts the next moves by running the placement. It treated a silent node as suspect, which counts toward the size of the metadata group. The leader treated it as dead, and kept that group at three.

**Fix.** The prediction runs only if all groups are ready, so a silent node has no replica, and it now counts as dead.

**Test.** `TestClusterIsReadyOnceADeadNodeIsReplaced`.
