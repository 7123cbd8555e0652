# An upgrade discarded the restart marker

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A single node that was upgraded from 4a1791b on a stale copy of its directory served old values. The old binary refused the same directory.

**Cause.** The marker's name has its version, which rose from 1 to 2. The node created an empty marker beside the old one.

**Fix.** The node moves the durable entries of a marker of version 1 into the new one. It deletes the old file, or an operator who deletes
the new marker to accept the loss would be refused again.

**Test.** `TestSingleNodeRefusesStaleCopyAtItsUpgradeFromMarkerVersion1`.
