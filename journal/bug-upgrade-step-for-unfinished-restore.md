# The upgrade steps promised a rerun of the first version's unfinished restore

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The changelog allowed upgrading with an interrupted restore and running it again afterward. For a restore of the first
version, the rerun failed with "the cluster is not empty", and `backup` accepted the partial data.

**Cause.** The step was outdated by the fix that [reserves no key](bug-refused-restore-disables-cluster.md).

**Decision.** The step was wrong, and is corrected. The first version admits applications during an unfinished restore, so a rerun could
overwrite their acknowledged writes, and nothing stored shows whether there were any. Refusing loses nothing: the file restores
into a new cluster. The partial data is what applications read, so it is also what a backup must hold.

**Test.** `TestNoKeyIsReserved` requires the refusal of a cluster that holds only the marker key. No code changed.
