# A second interrupted `recover` left the cluster frozen

**Found by** an independent tester (a model) of [the takeover](recover-takeover.md).

**Symptom.** `recover` was interrupted after its freeze, repeated within 15 s, and interrupted again. A node logged that the recovery had ended, but no group had a leader 70 s later.

**Cause.** A node keeps all its promises, but watched only the latest run. After the withdrawal of that run, the earlier promise kept it frozen.
A takeover also gave up for good if another survivor had a later promise, which may be withdrawn.

**Fix.** A node watches every run that has frozen it. The silence of a run counts only while the node has no later promise, and a takeover that meets one elsewhere is repeated.
The rules for a withdrawal are unchanged: each run is revoked on its own survivors.

**Cost.** Each interrupted run takes another 15 s to undo.

**Test.** Four of the five cases of `TestClusterResumesAfterSeveralInterruptedRecovers` failed before.
