# A restore with a high `--concurrency` took nodes above their memory limit

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A restore of 300 values of 1 MiB with `--concurrency 1024` took nodes with `--memory-limit 256MiB` to 321 to 357 MiB.

**Cause.** The command had all 300 MiB in flight, and nodes limit prewrites per shard, not by their memory.

**Fix.** The [window](bug-backup-and-restore-on-slow-link.md) keeps at most 32 MiB in flight. The highest peaks of three runs were 192, 225 and 209 MiB.
This bounds only the restore command: the nodes admit as much as before from other clients.

**Test.** `TestWindowFillsALinkWithoutALongQueue` in `internal/backup` checks the bound.
