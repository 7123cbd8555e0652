# A symbolic link defeated the check of `--runtime-dir`

**Found by** an independent tester (a model) who followed up earlier reports.

**Symptom.** With `--data-dir` a link to a volume and `--runtime-dir` on that volume, a restored copy was trusted, and an acknowledged write was lost.

**Cause.** The check compared the paths as they were written.

**Fix.** It also compares them after following all links, including those whose targets do not exist yet.

**Cost and limits.** It does not detect a bind mount, or a runtime directory beside the data directory on one volume.

**Tests.** `TestRuntimeDirectoryCheckFollowsSymbolicLinks` in `internal/server`.
