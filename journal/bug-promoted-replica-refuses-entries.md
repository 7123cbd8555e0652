# A replica that ran out of space at its promotion refused entries as a voter

**Found by** the developers, by reasoning about [the demotion of full disks](exhausted-voters.md).

**How it showed.** In a test, the other two voters committed a replica's promotion while it had no space, and one of them then restarted. The group committed nothing for the test's minute.

**Cause.** The replica decided by its own configuration whether it may refuse entries, and the promotion was among those that it refused.

**Fix.** An append says whether the leader's configuration has its recipient as a voter, and such a recipient accepts it.

**Test.** `TestReplicaThatIsExhaustedAtItsPromotionAcceptsEntries`.

**Cost.** Three bytes per append. The field is not stored, and the previous release ignores it, so it does not depend on the cluster version. Under a leader of that release, the bug remains.
