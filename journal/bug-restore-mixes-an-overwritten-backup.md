# A restore loaded keys of a second backup that overwrote its file

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A copy overwrote the file while `restore` waited for its cluster. The command failed, the rerun with the first backup succeeded,
and the cluster had 180,000 keys instead of 90,000.

**Cause.** The second pass over the file wrote each full batch at once, and compared the file's checksum only at its end. A rerun deletes nothing.

**Fix.** The verification keeps the checksum of each frame, and the second pass compares it before it uses the frame. That costs 8 bytes per frame of about 1 MiB.
Comparing only the header's would miss an overwrite during the second pass, if both backups had the same start.

**Test.** `TestOverwrittenFileYieldsNoEntryOfAnotherBackup` saw 3 foreign batches before the fix.
