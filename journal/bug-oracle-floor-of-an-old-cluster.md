# `recover` moved the oracle of a long-running cluster backward

**Found by** an independent tester (a model) of the fixes, in [a change that was then reverted](bug-recover-keeps-an-unreadable-metadata-group.md). Two older paths had the same cause.

**Symptom.** After the loss of all replicas of the metadata group, the oracle restarted at 3 to 5 x 2^50 above the floor of the last recovery, whatever it had issued. In a cluster past that, reads miss acknowledged commits.
With a stale replica, the additional skip for recoveries that only lost nodes know had no effect, so two recoveries issued the same timestamps.

**Cause.** `NewPlan` and `skipLostAllocations` add their skips to `ClusterMap.OracleFloor`, which changed only in a recovery. An ordinary recovery was unaffected, because `beginGeneration` also skips from the log's limit.

**Fix.** The metadata leader raises the floor to the oracle's position whenever it lags by 2^47 (`advanceOracleFloor`), also at the start of its term. The age of the cluster then drops out of the bound.

The previous release never raises the floor, which a review of this fix found. So `NewPlan` first raises it to the highest record floor of the surviving shards (`measureOracleFloorLag`).
That is at most a safe point, which the oracle has passed, and trails it only by the age of the oldest pin or lock. The nodes report it already, unlike the ends of their leases, so no message changes.
The increase is rounded down to a multiple of 2^47. An exact one would give two recoveries that share no survivor different floors, and so undo their order.

That was still incomplete, as an independent tester (a model) of recent fixes found. `NewPlan` consulted the record floors only if the metadata group was lossy. A timed-out `recover` of the previous release
had left a new, intact group with too low a limit. The repeated command succeeded with the oracle at 2.0 x 2^50, after 4.5 x 2^50, and reads, writes and backups failed for good.
Every plan now counts from the record floors. That changes nothing beside a correct log, whose limit is higher.

A variant of the tester's script showed another path: the previous release's command, run against upgraded nodes, makes its own plan and succeeded at 1.0 x 2^50.
So a shard now refuses to be reopened below its highest commit or its safe point (`checkOracleFloor`). The recovery stays unfinished, and the current command completes it.
Rejected: letting the metadata leader skip ahead on a high report. The settlement would already have used the low floor, so earlier transactions could continue.

**Safety.** No leader issues a timestamp below that position. A settlement reads the floor right after a recovery has set it, 2^47 before the next change.
The previous release uses the field in the same ways, so the change needs no cluster version.

**Cost.** One change of the map per 550 billion timestamps.

**Limits.** The first has an expected failure, `TestOracleRepeatsNoTimestampAfterARecoveryFromALongStoppedNode`. The others have no test.

- The skip is an allowance and no proof: the oracle must have advanced by less than about 2.9 x 2^50 since the survivors' newest map or record floor, which is 145 days at a million timestamps per second.
- If no replica of any group survives, and the previous release has always led the metadata group, the skip counts from the last recovery. No commit is then left for a read to miss.
- Two recoveries that share no survivor [can overlap](bug-timestamps-reused-after-recover.md), now also if only the first one's survivors know the latest floor.

**Tests.** `TestOracleOfAnOldClusterRepeatsNoTimestampAfterTheLossOfAllMetadataReplicas` and `TestOracleOfAnOldClusterSkipsARecoveryThatOnlyLostNodesKnow` both failed with a lower timestamp.
So did `TestOracleRepeatsNoTimestampAfterTheLossOfAllMetadataReplicasBeforeTheUpgrade`, which resets the floor in the survivors' maps instead of running the previous release.
`TestEveryPlanStartsTheOracleAboveTheRecordFloors` and `TestShardIsNotReopenedBelowItsTimestamps` failed without their fixes.
