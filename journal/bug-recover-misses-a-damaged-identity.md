# `recover` succeeded beside a node without an intact identity

**Found by** an independent tester (a model) of the recovery's verification.

**How it showed.** Both copies of the only survivor's identity were damaged. A repeated `recover` exited with 0, and the node's next start failed.

**Cause.** The verification read the log, the manifest and the replicas' spaces, but not `engine.NodeSpace`.

**Fix.** `VerifyManifest` also requires one intact copy of that space, and the command now exits with 1. It reads the table files directly: an iterator would report the damage, and the failed rewrite would stop the node before the operator can take a backup. The periodic scrub still does that later.

**Cost.** A read of a few small tables per node and command.

**Not covered** (read in the code, not reproduced). The verification skips the replicas of groups with three copies. If one of them has lost both copies of its state, it [keeps the node's only copies from opening](bug-advised-deletion-gives-up-intact-replicas.md) too.

**Test.** `TestVerificationRequiresOneIntactCopyOfNodeSpace`.
