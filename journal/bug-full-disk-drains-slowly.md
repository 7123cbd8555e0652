# A full disk admits deletions slowly (open)

**Found by** the developers, in [measurements of full disks](full-disk.md).

**How it shows.** With 16 MiB free of a reserve of 300 MiB, a leader takes 5.7 s of virtual time to admit the deletions of four values of 1 MB. Calls of a larger drain time out.

**Cause.** A deletion moves the value to the undo log, which takes space until the version expires. The leader paces it so that the reserve lasts.

**Test.** `TestFullDiskAdmitsDeletionsWithinTheRequestTimeout` is an expected failure.
