# Backup and restore never finished over a slow link

**Found by** an independent tester (a model) of the operator's tools, with 32 values of 1 MiB and a link of 10 Mbit/s.

**Symptom.** Both commands transferred about 70 MiB, exited with 4 and blamed a missing leader.

**Cause.** They kept 8 to 16 MiB in flight, which the link needs longer for than the fixed request timeout of 5 s. Each retry queued another copy.

**Fix.** A window limits the bytes in flight to what was recently transferred in 2 s, and starts with one transfer. The commands' requests
time out after half of `--timeout`, so that a single large value also passes. The 32 MiB now take 28 s at 10 Mbit/s in either direction. At 3 Mbit/s,
their backup takes 94 s, and a restore of as many bytes in values of 1 KiB 95 s.

**Cost.** The window grows by the bytes transferred, so a backup of nearly empty shards reads one at a time.

**Tests.** `TestRestoreAndBackupFinishOverASlowLink` (slow) and `TestWindowFillsALinkWithoutALongQueue` in `internal/backup`.
