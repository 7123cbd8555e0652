# Before `upgrade finalize`, a restart hides an unfinished rebuild (open)

**Found by** an independent tester (a model) of the fixes to `recover`. It is the rest of [bug-rebuilding-replica-counts-as-intact.md](bug-rebuilding-replica-counts-as-intact.md).

**Symptom.** At cluster version 4, a half-rebuilt node restarted beside a dead one. The operator confirmed it truthfully, `recover` reported no loss, and 721 to 881 of 1,000 writes were gone.

**Cause.** The target of a rebuild is stored only from version 5, because the previous release stops at an unknown field. The condition of `--confirm-current` did not mention rebuilds.

**Narrowed.** The condition now excludes a node that has not been ready since it started empty, so a truthful operator gets the refusal. The node itself still forgets the rebuild,
for `recover` and for elections, until the upgrade is finalized.

**Left to try.** Store the target under a key or in a file that the previous release ignores. It must not outlive a rollback and a later rebuild by that release.

**Test.** `TestRestartAtVersion4KeepsTheEvidenceOfARebuild`, an expected failure.
