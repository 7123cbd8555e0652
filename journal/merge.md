# The merge of the release and the unreleased features

The release, 6de2e5db, had about 200 fixes. 951f97ec had the queue service, splits, tenants and speed work. Both descend from c4ec086.

## Options

| option | result |
| --- | --- |
| Port one feature at a time. | Not tried. 951f97ec is one commit, and its features depend on each other. |
| Merge everything, and then check each area against both parents. | Chosen. 2670944d resolves 249 conflicts. It built and ran the main job, but 33 tests failed, and it was unsafe. |

## What the conflicts did not show

Passing tests and resolved conflicts proved little. These defects compiled, and most came from a new path that bypassed a fix of the release.

| defect of 2670944d | entry |
| --- | --- |
| Released clients that delegate hung. | [version-5-adapter](version-5-adapter.md) |
| An upgraded node blocked itself under an old metadata leader, so a rolling upgrade never ended. | [health-in-a-mixed-cluster](health-in-a-mixed-cluster.md) |
| Probes lacked the metadata commit, which guards against old disk copies. | [health-probes-at-each-tick](health-probes-at-each-tick.md) |
| Each outgoing snapshot leaked a slot. | [bug-snapshot-slots-leak](bug-snapshot-slots-leak.md) |
| A released worker could kill a job of the new format. | [queue-released-workers](queue-released-workers.md) |
| Shared and fair claims reported `ErrEmpty` beside a job. | [bug-shared-and-fair-claims-miss-a-job](bug-shared-and-fair-claims-miss-a-job.md) |
| After a split, a lost outcome was reported as aborted. | [bug-split-forgets-a-lost-outcome](bug-split-forgets-a-lost-outcome.md) |
| A rollback cleared the restart marker. | [bug-rollback-clears-the-restart-marker](bug-rollback-clears-the-restart-marker.md) |
| All nodes panicked when one failed during fair claims. | [independent-check-of-the-merge](independent-check-of-the-merge.md) |

Two failing tests were first taken for wrong tests, and relaxed. An independent check refused that, and both times the system was wrong:
[elections multiplied a cooldown](bug-elections-multiply-the-cooldown.md), and a full disk [expanded its compactions](bug-compactions-need-free-space.md). Both tests have the release's text again.

## Cost

`shapes three-nodes` with 896 workers for 20 s, on 12 + 4 CPUs of an otherwise idle virtual machine. The three builds alternated. The merge is ada46834, which includes the [tick](tick.md).
Every run verified, and none had a failure.

| shards | build | txn/s | server µs | client µs | p99 ms | allocations per txn | stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 6de2e5db | 33,775; 39,145; 32,901 | 312; 265; 310 | 82; 73; 88 | 46; 35; 44 | 178; 181; 180 | 0; 0; 0.03 |
| | 951f97ec | 53,613; 56,948; 50,846 | 158; 143; 160 | 58; 55; 61 | 30; 27; 31 | 35; 34; 36 | 0; 0; 0.15 |
| | the merge | 47,094; 44,983; 35,889 | 198; 208; 250 | 65; 67; 84 | 31; 33; 44 | 89; 91; 103 | 0; 0.02; 0.58 |
| 128 | 6de2e5db | 21,649; 23,035; 18,996 | 504; 475; 568 | 103; 99; 118 | 71; 66; 79 | 590; 590; 592 | 0; 0; 0.07 |
| | 951f97ec | 40,452; 39,449; 29,038 | 254; 263; 361 | 65; 66; 89 | 43; 45; 58 | 211; 219; 260 | 0; 0; 0.12 |
| | the merge | 29,703; 20,583; 20,156 | 342; 480; 500 | 85; 119; 120 | 53; 79; 86 | 469; 475; 468 | 0; 0.17; 0.44 |

With 16 shards, the merge's median needs 70% of the release's CPU time. With 128, only its undisturbed run is faster than the release, so this series establishes no gain there.
951f97ec is faster in both. It confirms no read with a quorum and syncs once, which probably explains that; the shares were not measured.

A second series of three alternating runs lost at most 0.08 cores to its host. It compares cd318dcd with the release and with the first merge, 2670944d.

| shape | build | txn/s | server µs | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| 128 shards, 896 workers, 15 s | 6de2e5db | 18,566; 21,346; 18,462 | 590; 511; 592 | 42; 37; 43 | 90; 73; 82 |
| | 2670944d | 25,029; 26,511; 21,301 | 423; 401; 498 | 29; 27; 34 | 70; 62; 82 |
| | cd318dcd | 28,764; 24,783; 25,803 | 357; 414; 398 | 24; 28; 27 | 55; 62; 61 |
| 8 shards, 12 clients, 10 s | 6de2e5db | 12,500 offered | 750; 754; 749 | 13.8; 14.4; 14.6 | 25; 27; 27 |
| | 2670944d | | 538; 526; 516 | 10.7; 10.7; 10.6 | 24; 23; 22 |
| | cd318dcd | | 383; 383; 386 | 11.5; 12.8; 11.6 | 25; 29; 25 |

## Tests of removed mechanisms

Renamed tests are not listed.

| mechanism | tests that left with it | what remains |
| --- | --- | --- |
| quiescent shards | The five of `multiraft/quiescence_test.go`. | `TestFirstWriteToAnIdleShard…` |
| probes on Raft messages, and idle links | `TestOnlyIdleLinksHaveStandaloneProbes` | `TestSilenceOfAPeerCountsFromItsLastAnswer` |
| the oracle's clock, and its confirmation by the client | Those of `continuity/oracleclock`, `TestConditionFailsOnlyAfterAConfirmationIfTheOracleShowsLostTime`, `TestForwardedReadKeepsADisagreementWithItsOrigin`, `TestLateReadIsRepeatedOnceWithAConfirmation`, and four that the release had removed. | A quorum confirms each read. |
| the second lock limit of followers | `TestLowerLimitOfAFollowerBoundsTheGrants`, `TestChargedLocksCountTowardTheLowerLimitOfAWaiter`, `TestLeaderKnowsTheLowestLockLimitOfItsFollowers` | `TestLowerLimitOfAPeerBoundsSmallLocksAndBothOverdrafts` |
| `primary_shards` | `TestEmptyScanNamesThePrimaryShardsOfLastingLocksInItsRange`, `TestEmptyScanReportsOnlyPrimaryShardsWithoutAResponseSinceItsStart` | The tests of `has_unresolved_lock`. |
| demotions without a backoff | `TestVoterThatFailsAgainIsDemotedAsSoon` | The release's timers, with a test of both. |
| lingers on a node's connections | `TestOnlyCallsStartALinger` | The [tick](tick.md). |
| the delegate, client windows, and the earlier health verdicts, write throttle, heap waits and snapshot slots | 62 tests of c4ec086 that 951f97ec had removed or renamed with them. | The tests of their successors. The seven that the release added for the delegate now test the proxy. |

## Tests whose setup changed

| test | change and reason |
| --- | --- |
| `TestContentionScripts`, two-phase inserts | Its limit of 32 per second depended on the drawn latencies, and the release misses it on other seeds. It now needs 84% of the run's own baseline, above an absolute floor. |
| `TestRecoverKeepsOldKeysWhereverTheSurvivorStopsInItsSplits` | 200 seeds instead of 40. Only 19 of 400 reach the branch that it must cover, and 17 at 951f97ec. |
| `TestLatencyRecoversFromPacketLossWithinThreeSeconds` | An expected failure that one seed in 24 shows, on both parents. It now uses such a seed. |
| `TestGatewayCommitsOfDistinctKeysForAnUnavailableShardStayWithinTheMemoryLimit` | Its probes began 7 s before their commits, and became too old on a busy machine. `Begin` now shares the commit's timeout. |
| the simulator's faults | No further disk is lost while a recovered group has a single voter, which is the only copy. |
