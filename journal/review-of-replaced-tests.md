# Review of the replaced tests

Generations, continuous trust, the wait queue and the queue's migration deleted or renamed about 170 tests, and changed others. A replaced test must be
as strict, and a test of a changed promise must keep its safety assertions. A model that wrote none of those changes compared the tests of
4a1791b with those of ae6182a. The verdicts are model-labelled.

It read the diff of every changed test. Of a deleted file it read the test names and comments, and the bodies where the mechanism remains
or no successor was evident. It ran no mutation tests on the successors.

## Weaker

| test | what was lost | action |
| --- | --- | --- |
| `TestFenceOutlastsAReboot`, `TestStaleVoterOfAForcedElectionElectsNobody` | A recovery does not count a former host's disk. | **A bug that lost writes.** Fixed; see below. |
| `TestLostCommitIsNotAppliedBelowALaterVersion` | Deleted, although the search for lost commits remains for format 3. | Restored as the script `legacy_fence_later_version`. It passes. |
| `TestRecoveryOfCurrentDisksLosesNothingUnderRandomFaults` | 15 recoveries instead of 30. | Restored. It passes. |
| `TestLockedPartitionCount` | Any count of at least 4 was accepted. | It must be 4 or the worker's own. It passes. |
| `TestNewLeaderWaitsForTheHeartbeatOfAnAlmostExpiredLock` | Its successor compares the TTL with the constant under test, not with 2 s. | Restored. It passes. |
| scenario `upgrade` | Closed loops replaced a contended open loop that had failed. | `TestRollingRestartFailsNoContendedTransaction` runs such a loop in virtual time; see below. |
| two cases of `bare_loops` | Limits of 20 s and 28.4 s became 1 and 2 minutes. | [Restored later](bug-loops-without-a-priority-starve.md), with a fix. |
| `TestOverdueCandidateCountsANodeWithoutAReplicaAsEmpty` | Its successor does not depend on `predictVote`. | Not restored. It needed a forced election, and the rule only times a campaign. |
| `TestModelOfFiveVotersWithAReturnToAFormerHost`, and the model's marker cases | The model has no fences, although they still end the trust in a process that runs on a former host. | [Restored later](election-model.md#fences-and-a-former-process), which found a bug. |

## Changed promises

Each successor keeps the safety assertions, and asserts the new behaviour.

| tests | change |
| --- | --- |
| restarts beside a dead node: `multiraft`, `checkRestart`, `restart_peer_down`, `TestCommitsResumeAfterARestartWhileANodeIsDead` | They first wait for the demotion. The limit of 3 s remains. `TestLaggingReplicaWaitsForANodeThatDiedBeforeItsReturn` asserts the wait. |
| the simulator's `waitForRecovery`, `TestDeadNodeReturnsAfterRecover` | They run `recover` in more states, and those runs accept no loss. The returning node must exit. |
| the coordinator's aborts, script `proofs`, `TestFailedCommitKeepsItsLocksUntilThePrimaryAnswers` | A secondary is finalized after the primary's answer. |
| the gateway's `Wait`, script `watch_commit_order`, the texts of IDs | Read tokens; old texts are refused. |
| slow retry loops in `testdata/contention` | They pass `WithRetryOf`, with equal or lower limits. The loops without it were [restored later](bug-loops-without-a-priority-starve.md). |
| `Abort` beside an unavailable secondary | `unavailable` within the same time, and the outcome is aborted. |
| script `gc` | The status of a transaction without a record below the horizon is aborted, as `Abort` already answered. |
| joins with two clusters, padded script values, claims in an outage | An error replaces a guess or `ErrEmpty`. |
| `GetCounts` beside locked counters of an unmigrated queue | Exact or an error; it was exact. |
| `TestCountsRepeatTheDiscovery` | No successor, since the layout is private. A partition that a first-version writer adds after the migration is not found: `GetCounts` returned 2 of 3 jobs. The changelog now says so. |

## Obsolete with their mechanism

| tests | property | now in |
| --- | --- | --- |
| forced elections, epochs, electors, catch-up | A recovery keeps each surviving entry, splits no group, and no earlier majority serves. | `TestModelWithRecover`, both `generation_test.go`, `TestRecoverHistory` |
| recovery fences, their broadcast and TTL | No commit with a lost lock. | `TestPrimaryPausedWithItsClockStoppedDoesNotCommitALostLock`, script `seal` |
| commit search, lost and stale commits | A possible commit is never reported as aborted, and changes no snapshot. | `TestRandomRecoveriesReportEveryPartialTxn`, `settlement_test.go`, script `legacy_fence` |
| marker windows, evidence of a rollback | A stale disk or process forms no majority. | `TestModel`, `continuity_test.go`, `TestOldDiskWithItsMarkerIsNotTrusted` |
| `TestRecoveryRepeatsNoNodeIDOrMapVersion` | No two nodes share an ID. | `TestNodeWhoseRegistrationIsLostIsRetired` |
| turns, series and ages | No starvation or deadlock. | scripts `wait_queue*`, `TestContentionScripts`, `TestSpans` |
| discovery, listing and recount | Exact counts. | `migration_test.go`, `counts_outage_test.go` |
| late claims | No job is lost or returned overdue. | `TestUnreturnedClaims` |

All other changes are as strict or stricter. `test/history` is unchanged. The only new `Skip` is for a file system that cannot be mounted.

## `recover` counted a former host's disk

Node 2 returns to a copy from before its last restart, node 1 lags, and node 3 is dead. `recover --lost 3` reported no loss, although only node 3 had
the last write. The case "later restart" of `TestRecoverCountsNoStaleDisk` failed before the fix.

| option | result |
| --- | --- |
| Distrust a log that ends before its node's fence, as a forced election did. | Not built. Each restart now raises a fence before the replica catches up, so lossless recoveries would be refused. |
| Distrust a log that ends before a fence that all members have acknowledged, and write a record when they have. | It is a proof. But the record cost a sync, and three tests of `multiraft` failed, among them `TestWriteCostsOneSyncAndOneAppendPerReplica`. |
| The same, stored with the next record. | Chosen. A survivor that restarts before any further write forgets the proof. |

A copy from after the node's last restart is still undetectable without its marker.

After the fix, the last transaction of `TestDamagedShardKeepsNoOtherClosedAfterRecover` got `ErrTxnTooOld`. It took 135 ms at a retention of 50 ms, so that error is
correct. Repeating it once was not enough: the second attempt took 103 ms. The test now has a retention of 1 s, and again requires the first attempt to commit.
A second model found it as strict as the original.

`TestDemo` fell behind its 4,000 txn/s before its fault, beside the parallel tests of its package. A lower rate was tried and undone. It then ran sequentially, until [the demo was fixed](bug-demo-fails-on-a-busy-machine.md).

## Failures in a rolling upgrade

The open loop of the scenario ran on real processes, with 3 seeds on a loaded machine. Transactions that failed:

| | with restarts | without |
| --- | --- | --- |
| with abandoned locks | 83, 0, 0 | 1, 3, 0 |
| without | 0, 2, 2 | 0, 0 (2 seeds) |

The first seed suggested that abandoned locks were the cause, which was wrong. The median ranged from 5 to 390 ms, so the simulator had to decide:
200 transactions per second on 1 to 3 of 16 keys, with a timeout of 2 s and one seed. Each cell has the median in ms, and any failures.

| longest sync | 4a1791b | with restarts | 9835713 | with restarts | 746185a | with restarts |
| --- | --- | --- | --- | --- | --- | --- |
| 5 ms | 9 | 10 | 9 | 10 | 9 | 10 |
| 15 ms | 16 | 19 | 22 | 170 | 16 | 20 |
| 20 ms | 20 | 36 | 304 | 852 | 20 | 37 |
| 30 ms | 71 | 292, 19 failed | 1,618, 120 failed | 1,833, 110 failed | 86 | 1,190, 1 failed |

A restart fails nothing below the capacity of the keys. It lowers that capacity, probably because a commit then needs both remaining disks. The comparison
also showed that the wait queue had less capacity than the turns for transactions of several keys. d661a9a fixed that; see [wait-queue.md](wait-queue.md) and
`TestTransactionsOfSeveralContendedKeysKeepUpWithSlowSyncs`. The runs on real processes preceded that fix.

## The resolver storm

Real processes cannot be relied on to start 200 resolvers within 1 ms, so `TestResolverStormOnABusyQueueLeavesNoLock` runs in the simulator. A clock jump expires the
locks, and the check precedes the first sweep of the idle secondaries. A storm of readers alone must leave those locked, which shows that nothing else cleans up.

## Second review

Another model, which wrote none of these changes, checked the tests that had been weakened up to c4ec086 and from there to 922a3c61. The verdicts are model-labelled.
It wrote the restored tests below itself, and nobody else has checked those.

### Weakened up to c4ec086

| test | state |
| --- | --- |
| scenario `upgrade` | Its open loop with races and abandoned locks is back as `upgrade-contended`. The history, the errors' kinds and the queue's operations are checked strictly. Timeouts depend on the machine, so they are an expected failure; only those of the new client are counted. |
| the same in virtual time | `TestRollingRestartFailsNoTransactionBesideAbandonedLocks` allows no failure at syncs of up to 5 ms. `TestRollingRestartWithSlowSyncsFailsNoContendedTransaction` is an expected failure at 30 ms; see below. |
| `TestDemo` | Parallel again, after [a fix of the demo](bug-demo-fails-on-a-busy-machine.md). |
| claims and renewals in an outage | They also run with empty payloads again. If every setup loses its locks before the fault, that is an expected failure; see below. All assertions after the fault are strict. |
| `starvation_test.go` | The scripts `bare_*` have its scenarios and limits. The rolled-back attempt is back as `TestEntryOfALongAttemptEndsAfterItsRollback`. `TestTransactionOnAnotherKeyDoesNotRenewAnEntry` is back as an expected failure: workers pause for over 15 s instead of under 8 s, which is [the price](inferred-retry-loops.md#what-cannot-be-done) of serving an attempt that uses its key late. The lower bounds on pauses promised users nothing, and stay deleted. |
| `TestScanWithoutRetryTokenCommitsBesideInserts`, `bare_loops`, seed 8302708, `TestRecoverReportsPartialTransactions`, the model's fences | Already restored, as plain tests, and without the pin. |
| `TestDeadNodeReturnsAfterRecover`, the counts beside a first-version writer | Already restored, as tests of known issues. |

With abandoned locks and races, these calls of the simulated open loop failed (one seed, with the median):

| longest sync | without restarts | with restarts |
| --- | --- | --- |
| 5 ms | 0, 10 ms | 0, 11 ms |
| 15 ms | 0, 38 ms | 0, 34 ms |
| 20 ms | 22 of 2,048, 733 ms | 0, 839 ms |
| 30 ms | 298 of 2,018, 1,912 ms | 74 of 1,410, 1,519 ms |

On real processes, `upgrade-contended` failed no transaction in 2 runs, and 0 to 91 in 8 runs on 3 overloaded CPUs.
In the simulator, the failures need no restart: the load exceeds the capacity of 16 keys. No fix was attempted, since it would have to shorten a commit.

A pause of 200 ms in a client aborts its small commit if that waits for a lock and another transaction meets its own: `TestLateHeartbeatAbortsNoLiveCommit`. `Update` and `WaitAndClaim` rerun it.
A leader cannot tell that pause from a death, so only a longer TTL avoids it, and each abandoned transaction would then block its keys for that long. The TTL stays.
With `SIGSTOP` for 100 to 300 ms about every 1.5 s, 5 runs of both tests passed, some with that expected failure.

### Weakened after c4ec086

| test | what was lost | action |
| --- | --- | --- |
| `restartBeforeDemotion` | It cannot tell a commit before the demotion from a late report. | `TestNothingCommitsAfterARestartBeforeADemotion` checks that in virtual time, for each pair of nodes. |
| `tryRecover` in `internal/node` | It confirmed all nodes, so a needless demand for `--confirm-current` passed. | It confirms none, then only those that the refusal names, and each of those must have restarted. |
| `recoverWithLoss`, and the helpers of `multiraft` and the simulator | They confirm all nodes. | Kept. That is the stricter input for a refusal or a loss report, which must then rest on evidence. |
| the router's "former process of a voter" | No successor after the leader took over the confirmation. | `TestFormerProcessOfAVoterConfirmsNoRead`, with a control. |
| `TestHolderReadsEarlyOnlyWithoutPrefetch` | Nothing: no rerun prefetches or reads early. | `TestSecondAttemptReadsItsSnapshot` and `TestHolderReadsOnlyTheKeysOfItsCaller` assert both. |
| "damaged tables keep shard 1 closed" | No test reached that error. | `TestDamagedShardKeepsNoOtherClosedAfterRecover` does, with `--accept-data-loss`. |
| last case of `bare_entries` | 3 s became 4 s. | Restored. The pause is 2.7 s. |
| `waitUntilConvergedAfterCooldowns` | Only the preferred leader may take longer, while the leader reports a cooldown, and for the documented time. | Kept. |
| `commitFinalTxn` | It splits only after `ErrTxnTooOld`, which the simulator checks against the retention. Every key is still read. | Kept. |
| `knowsRunningMachine` | It exempts a client that knows only lost and empty nodes, of which none can give it a map. | Kept. |
| the shard harness confirms reads at once | Nothing: its scripts were written when reads needed no confirmation. | Kept. The script `read_confirmation` covers the wait. |
| `TestRoundTrips`, the rate in the script `update` | One more round trip per read and per timestamp; 240 instead of 550 commits per second, for 10 messages instead of 4. | Kept, as the cost of safety fixes. |

These changes are as strict, by reading:

| change | why |
| --- | --- |
| the proxy's socket lookup | It finds the same inode. A failed lookup blocks nothing, as before. |
| the listener of `TestScanThatPassesDeletedKeysOutlastsItsTimeout` | The rate, the data and the timeout are unchanged, and the scan's connection is accepted by the slow link. |
| the helpers that damage tables | They fail if they damage nothing. |
| the upgrade tests at version 5 | Each assertion moved by one version. `internal/node` and the upgrade scenarios cover 4 to 5. Other tests of `internal/node` now run at version 5 only. |
| the histories' full pass of faults | Stricter: the clients run until the last fault has ended. |
| `requireOnlyMissingReplica` | It allows exactly one problem, which is true of those clusters. |

The gateway's part of [the fix for `SkipLocked` reruns](bug-rerun-stops-skip-locked-workers.md) had no test. `TestRetryTokenAfterASkipLockedScanHasOnlyContendedKeys` fails without it.

## Third review

An independent reviewer (a model) read the diff of every test that was changed or deleted from 4a903669 to b9910768. It ran no mutation tests, and nobody else has checked what it restored.

| test | what was lost | action |
| --- | --- | --- |
| `failCommitAfterQueueScan` | The failed commit no longer held a lock on the scanned shard, which is the case that its two tests are about. | Restored with a third shard. |
| `TestFirstPrewriteFailureAbortsAllParticipants`, `TestOtherFailuresPrecedeAFailedCondition` | No failure met a pending prewrite of the primary, which large and contended commits still have. | The first runs both orders. `TestFailureOfAPendingPrimaryPrewritePrecedesAFailedCondition` has the other case. |
| `TestCommitFinishesBehindTwoBufferedUploads` | The commit with an explicit TTL. | Restored. |
| `TestCountsNeedOnlyTheShardsOfTheirCounters` | It became an expected failure that accepted any error. | It accepts only the outage's. The lost availability is [a trade-off](bug-counts-omit-a-first-version-partition.md). |
| `TestRoundTrips`, `TestLogSyncsTwicePerGroup` | Two round trips, and one sync per group. | Kept, as the costs of fixes. Both require exact counts. |
| the simulator's crashes | A quarter instead of half lose all markers. | Kept. Every earlier state is still reached, and the other quarter is a real reboot. |

These are as strict or stricter:

| change | why |
| --- | --- |
| the other scripted tests of the coordinator | They answer the primary first, and keep their assertions. |
| `simulateReboot` | Deleting the new marker keeps the old scenario, in which no marker gives evidence. |
| the wiped node | The scenario without a marker is still an expected failure, under another name. |
| the log's extent | The erased record needs no idle second, and is checked in five positions. |
| the election model | It prunes fewer states: empty disks, and copies that lack only a vote, are searched too. |
| `TestRemovedLeaderSuppliesValueOfItsLastEntryAfterLogTruncation` | It was an expected failure, and passes at cluster version 5. Version 4 keeps that outage. |

## Fourth review

An independent tester (a model) read the diffs from 826ccbdd to 6237bd7c, and ran some tests with a fix reverted or mutated.

| test | what was lost | action |
| --- | --- | --- |
| `TestTTLExceedsItsBoundOnlyWhileLargeCommitsNeedThat` | The first raised TTL had no upper bound. | It must be twice the one that expired. |
| `TestCopyOfTheOnlySurvivingReplicaServesNothing` | It checked only a write. | A read must fail too. |
| `TestRecoverWaitsForNoCopyToAnEmptyNode` | Its predecessor had a full recipient, the exact loss report and a later restart. | Restored. |
| `TestMetadataGroupWithoutAReadableCheckpointRecovers` | It ran no `recover`, so it could notice neither a fix nor a false success. | It runs one, which times out. That showed that the simulator cancelled too late with a slow clock, and panicked. |
| `TestOracleRepeatsNoTimestampAfterTheLossOfAllMetadataReplicasBeforeTheUpgrade` | It has 2 shards instead of 1, and waits 30 s. | Kept. The fix needs a surviving shard replica whose safe point has followed the test's jump of the oracle. |
| the tests of the two undone fixes of `recover` | They are expected failures again, or deleted with their subject. | Kept. |

## Fifth review

An independent tester (a model) read the diffs from 6237bd7c to a9644b11, and reran the first test below in its old form. No change broke the rule, and those not listed are as strict or stricter.

| test | what was lost | action |
| --- | --- | --- |
| `TestRecoverThatLeavesAShardClosedIsNotTakenOver` | Since bfdf614c, it zeroes `CommitTerm` in all reports, which was not recorded. Its assertions are unchanged. The old scenario failed only in `AreClosed`, because `recover` now refuses before it closes the shard, which is the better answer. | `TestRecoverThatRefusesBeforeItClosesAShardIsNotTakenOver` runs the old scenario, and requires an unchanged generation. |
| `TestUndoneClaimKeepsItsPositionAfterARequeueIntoAnotherPartition` | It checked no counters, and its README row was narrowed too far. | It checks them. The row and `TestUndoneClaimKeepsItsPositionAfterARequeue` are restored, with a case of two claims. The Python and Node.js workers still have no test of this. |
| `TestReleaseUncountsAClaimThatNoRevocationListHas` | It writes the full list directly, so nothing checked the oldest retained token. | `TestLateRelease/finds_the_oldest_token_of_a_full_revocation_list` does, in Go only. The reviewer saw all three languages pass on real processes. |

## Second review of the line of 951f97ec: c4ec086 to 36ec0512

A model that wrote none of these changes read the diffs of the tests of load control, health, the simulator, recovery and the queue workers. It ran no mutation tests.
Most files of `multiraft` got only a comparison of the removed words. For the coordinator's delegation and outage tests, the shard's lock-wait reports, the engine's throttle and
`workers_calls_test.go`, it only compared the deleted names with the authors' reasons. It read no changed benchmark.

| test | what was lost | action |
| --- | --- | --- |
| `TestBacklogOfAnOutageDrainsWithoutRefusals` | The bound on the requests in flight, which was 256. | **Fails when restored:** 10,240 after 2.5 s, because slots expire. The model has no router, which would suspend a silent leader. Expected failure `TestRequestsToAStalledShardAreBounded`. |
| `TestNothingWaitsBelowSaturation` | 50% of the capacity instead of 90%. | Restored, after 1 s of warm-up. It passes. |
| `TestFleetReturnsToItsLoadAfterAStall` | A burst replaced the stall. | Restored. It passes. A first version charged heartbeats by the queue's delay, which includes the stall and the heartbeats themselves, and never recovered. |
| `TestLatencyWithoutLoadDelaysNoTxn`, slow disks | A sudden rise of the latency. | Restored. It passes. |
| `TestDeclinedCallsWaitUntilTheQueueIsFull` | Any positive pressure passed. | It requires that of a delay of 1 s, and passes. |
| `TestRecurringStallsCauseCooldown` | 15 stalls instead of 6. | Lowered to the 8 that the judge needs. |
| `TestOverloadKeepsTheCapacityAndSharesItEqually` | Queues of 50 to 100 ms; now 60 to 195 ms. | Not restored: the documented target is now 60 ms. |
| `TestOpenTxnsDelayNoNewOne`, `TestResumedReadsOfAnUnavailableShardDelayNoBegin`, `TestCallsBehindLocksDoNotKeepTheWindowFull`, `TestRequestsThatBypassAWindowStarveNoWaiter` | A start may wait 300 ms for slots to expire, and 1 s in the last. | Not restored: it follows from the expiry of slots. The second contradicts `docs/client.md`, where a shard without a leader delays no other shard's calls. |
| `TestBacklogMakesNoNodeSlowAfterAPeerHasSaturated`, two slow nodes of three | The first scenario now ends in a cooldown, and the second in no eviction. | Not restored: the documented rules have changed. |
| `TestExampleWorkersLeaveACommitWhosePrimaryIsUnavailable`, `TestExampleWorkersReadTheClockAfterADelayedScan` | The node now runs these transactions. | The tests of `WaitAndClaim` cover a claim. The review found no successor for a completion whose primary fails. |
| `TestWorkersOfThreeLanguagesRunEachJobOnceWhileNodeDies` | The number of calls per worker operation. | Not restored. Each job must still run once. |

Accepted: `TestTransferLeaderships`, `TestMetadataGroupRecoversFromTheCheckpointOfALearner`, the confirmations of `recover`, the snapshot slots, the merged appends and `bare_loops`.
Also accepted is 16579cde: `restartBesideDeadNode` still injects the early restart, and requires service only after the demotion, as the tests under "Changed promises" do.

| other seeds | result |
| --- | --- |
| 1,500 from 91000000, and 3,000 from 92000000 | No safety violation. In 91000121 a healthy cluster has none of the nodes that a client knows: an expected failure. In 92000406 and 92002432, commits stop for under 5 s after a restart beside a dead node that had failed shortly before, which resembles `TestRestartBesideATwiceFailedNodeResumesInTime`. |
| power loss, 72 cases | All pass. |
| `TestNoNodeIsSlowAtAUniformLongRoundTrip`, 60 seeds | No node is slow, but seed 23 has a late election: an expected failure. The cause is unknown. |
| `bare_loops`, 8 keys, 40 seeds | Seed 18 has no commit for 4 s, and 9 after 6.6 s. |

## Third review of the line of 951f97ec: 7fc4ac91 to 7a9bc59c

An independent tester (a model) read every hunk that removes a line from a test, a fault scenario or test data, and compared the names of the tests. It ran no mutation tests.
It found no unlisted weakening, and restored nothing.

| test | what was lost | verdict |
| --- | --- | --- |
| `TestRestoredLeaderServesNoStaleDelayedRead` | A sender that is restored together with the leader. | Accepted for a delayed message, which it now really delays. The lost case is not fixed: the fault model in `docs/replication.md` now excludes it. |
| `TestCountsIncludeAnUnavailableFirstVersionPartitionAddedAfterTheMigration`, `TestCountsIncludeALegacyPartitionThatIsAddedAfterTheMigration` | A writer that stores no partition count. | Accepted: the manual of 4a1791b forbids that writer. |
| `TestLeadersAreStableAfterRestartsAtALongRoundTrip` | It no longer fails once the bug is fixed. | Accepted: any new message changes the seed's schedule. |
| `TestSeedsOfReplacedAndTwiceFailedNodes` | Nothing, but its seeds may no longer reach their scenarios, for the same reason. | Accepted: the router and `multiraft` have direct tests. |
| `TestMutualTLS` | A handshake without a certificate had to fail. | Accepted: tokens need it, and `TestTokens` requires 403 on six paths. |
| `TestInvalidRequestsAreRefused`, `TestRequestsAreRedirected` | An unknown group was invalid. | Accepted: both answers are now asserted. |
| `TestEntryCommitsTheValuesOfOneLargeTransaction`, `TestCheckpointMovesLargeValuesToTheStore` | An exact size; now within 2 KiB. | Accepted: the size includes the locks. |
| the resolver storm and the coordinator's crash | Errors that a split causes. | Accepted: only the new variants with splits allow them. |

As strict as before: the two tests of `heaplimit.Wait`, the transport's tests, `TestCopyOfPrewriteOutlivesSource`, the events of a one-phase commit, and the tests that moved to `txnid` and `writeset`.
