# `status` stops naming a slow disk once commits need it (open)

**Finder.** An independent tester (a model) of recent fixes.

**Symptom.** Of three nodes, one has syncs of 200 ms. `status` names its disk, and it leads nothing. Then another node dies, or the link between the other two is blocked.
Within 20 s, `status` no longer names the disk, and the node leads again, while puts take 0.8 to 1.6 s instead of 0.1 s. No answer is wrong.

**Cause,** by reading. A node is slow only in comparison with its peers' peak delay, which includes their queueing. Once their commits wait for its disk, that reference rises to its own delay.

**Why it is open.** No fix was attempted. One `NodeHealth` is both the report and the input of leadership transfers, so a lower reference would also move the leaderships. Beside the blocked link, the
shards that the slow node leads are the fast ones, since only it reaches both followers. A fix of the report alone needs a second comparison, of sync times only, and a field for it in the probes.

**Test.** `TestSlowDiskStaysReportedOnceCommitsNeedIt` is an expected failure in virtual time. With syncs of 300 ms, the report lasts for the 30 s before either fault, and ends 10 to 11 s after it.
