# The writer of the persistent marker stopped after one failure

**Found by** an independent tester (a model) of the core, by reading.

**Symptom.** After one failed write or sync in `/var/tmp`, the marker kept its old content until the next start. After a reboot, it would not reveal a copy of the data directory that was taken after the fault.
On a real node whose marker's syncs returned `EIO` for 3 s, the file no longer changed after later commits. No stale copy was started in that run.

**Cause.** `runWriter` returned at the first error. `writeContent` also recorded the content before writing it, so a plain retry would have skipped it on an idle node.

**Fix.** The writer retries each second, and warns once per series of failures. It repeats the write too, since a failed sync may leave clean pages that never reached the disk.
That is safe because each slot has a checksum, and only holds positions that were durable. The same run now shows a changing file and one warning.

**Limit.** A node that cannot open the marker at its start still warns and runs without one.

**Test.** `TestPersistentMarkerIsRewrittenAfterFailures`, which failed before.
