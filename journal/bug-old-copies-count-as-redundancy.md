# Two old copies counted as redundancy

**Found by** an independent tester (a model) of the [repair of the log](only-copy-releases-a-damaged-log.md).

**Symptom.** Two of three nodes returned on old copies, and the third had one damaged, applied log record. During `recover --accept-data-loss`, that node read the record for a follower and moved its store aside.
The repeated command continued from the old copies, with 400 to 2,163 of 2,800 keys. With two empty disks, nothing was lost.

**Cause.** The repair required a group of fewer than three voters, and the recovery had made all three members voters.

**Fix.** Every node repairs such a record. A node cannot know whether its peers are current, and the repair's safety never depended on the number of voters, so the condition is deleted.

**Cost.** A node with a failing disk now keeps running after such damage, and only logs an error. It used to stop.

**Test.** `TestOnlyCurrentCopyOutlastsADamagedLogRecord` failed before, because node 1 had stopped.
