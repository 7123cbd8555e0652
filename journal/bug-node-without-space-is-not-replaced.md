# A node without disk space was never replaced

**Found by** an independent tester (a model) of storage.

**How it showed.** A node that refused all entries kept its replicas after `--replace-after`, beside a spare node.

**Cause.** A node counted as stalled only if all of its voters were. Its metadata replica, or its rejections of appends, counted as progress.

**Fix.** A node below 16 MiB that lags in any group counts as stalled.

**Test.** `TestNodeWithoutDiskSpaceIsReplaced`.

**Cost.** Its replicas are copied to other nodes, and balanced back once it has space.
