# An unacknowledged loss report vanished with the metadata group

**Found by** an independent tester (a model) who followed earlier leads.

**How it showed.** A second `recover` recreated the metadata group. `status` then listed only the second report.

**Cause.** Only that group stored the reports.

**Fix.** The cluster map, which every node stores, has a copy. Each metadata leader merges both. A summary or a warning was rejected, because the operator repairs from the list of transactions.

**Test.** `TestLossReportOutlastsTheMetadataGroup` failed before the fix. It also checks that an acknowledged report does not return.

**Cost.** One field of cluster version 5; version 4 still has the bug. Until it is acknowledged, a report adds up to its 1,000 transactions to every map that a node or a client fetches.
