# Stated limits that had no test

A model compared the known bugs of c4ec086, and the limits in the later journal entries, with the tests and the README. It read them, and reran none of the testers' scripts.

These limits were reproduced, and are now expected failures. No fix was attempted in this audit.

| limit | test |
| --- | --- |
| [`recover` does not read the engine's manifest](bug-recover-misses-a-damaged-log.md) | `TestRecoverReportsNoSuccessBesideADamagedEngineManifest`, [since fixed](bug-recover-trusts-an-unverified-copy.md) |
| [`DeleteIf` trusts a stale entry in another `Txn`](bug-stale-entry-deletes-a-new-job.md), since fixed | `TestDeleteIfOfAStaleEntryKeepsTheNewJobInAnotherTxn` |
| [A release without its token in the revocation list](queue-revocation-list.md) | `TestReleaseUncountsAClaimThatNoRevocationListHas` |
| [A loss report beside an old copy](bug-partial-transactions-go-unlisted.md) | `TestPartialTxnIsListedBesideAnOldCopy` |
| [Timestamps](bug-second-recover-reuses-timestamps.md) and [node IDs](bug-lost-registration-reuses-its-node-id.md) after unknown recoveries | `TestReportedRangeCoversTheCommitsOfTwoUnknownRecoveries`, `TestRecoveriesThatShareNoNodeShareNoNodeID` |
| [A built transaction ID on a restored cluster](bug-untagged-id-on-an-earlier-restore.md) | `TestUntaggedIDOfTheSourceMatchesNoRecordAboveTheSkipOfARestore` |
| The order of jobs after [an abort](empty-scans.md) or [a requeue](bug-undone-claim-loses-its-position.md) | `TestSkipLockedPageOmitsNoEarlierEntryWhoseHolderHasAborted`, `TestUndoneClaimKeepsItsPositionAfterARequeue`, `TestUndoneClaimKeepsItsPositionAfterARequeueIntoAnotherPartition` |
| `ErrEmpty` beside [a full batch](bug-batch-reserves-jobs-it-does-not-take.md) or [a first-version producer](bug-first-version-producer-after-migration.md) | `TestBatchOfARemoteTxnReservesOnlyItsJobs`, `TestClaimFindsANewPartitionOfTheFirstVersionWithoutMaintenance` |
| [The connection of an expired node certificate](bug-connection-outlives-its-certificate.md) | `TestConnectionEndsWithItsNodeCertificate` |
| [A learner that lags by over 2 s](bug-lagging-learner-is-never-promoted.md) | `TestDemotedReplicaThatLagsByOverTwoSecondsIsPromotedUnderLoad` |
| [A pause before a demotion](bug-second-fault-before-a-demotion.md) | `TestGroupResumesAfterAPauseBeforeADemotion` |
| All remaining nodes fail `/readyz` during a drain, as an independent tester (a model) had seen. A node is unready while any replica moves to it, and a drain uses all of them as targets. | `TestSomeNodeStaysReadyDuringADrain` |
