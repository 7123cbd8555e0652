# One failed read made an only replica read-only

**Found by** a fixer of [the read-only replica](bug-only-replica-loops-on-logged-commit.md), who looked for the ways into that state, and reproduced on a real node.

**Symptom.** A single node added to a counter. One bit then flipped in the counter's block, and one in another block, which a client read.
The replica restarted every 0.7 s while that client retried. After a restart of the node, the shard was read-only and the counter unreadable, although the first process had its value in memory.

| cause | fix |
| --- | --- |
| Any failed read closed the state machine, which discarded the effects of all entries since the checkpoint. | A preload changes no state. Its damage refuses only its request, with `UNAVAILABLE`. A replica with peers is still closed at its next tick. |
| Those entries stayed only in the log until the next periodic checkpoint, and a restart had to read the damaged block for them. | An only replica that finds damage takes one checkpoint, and flushes the engine. |

**Safety.** A checkpoint may follow any entry, and `mayCheckpoint` still refuses one after a skipped command. The partial results of the preload are discarded. No format has changed.

**Rejected.** The router repeats a refused request within milliseconds, so the refusal waits `rpc.MaxWait`. The leader now answers pings meanwhile, which erased the cause of the timeout, so each call keeps its last refusal.
A checkpoint every few seconds would also cover later entries, but each leaves obsolete blocks above a damaged table in level 0.

**Measured,** in one run each of that scenario, with one client writing other keys during 8 s of failing reads:

| | writes | longest write | after `kill -9` |
| --- | --- | --- | --- |
| before | 1,081 | 2.8 s | read-only |
| after | 12,579 | 15 ms | writable, and the counter is exact |

**Cost.** One checkpoint and one flush each time a process finds a space damaged. Each request for unreadable data reads it twice a second until its timeout. A client of an earlier release no longer sees the table's name in that timeout.

**Limits.** The shard still becomes read-only if a command in its log needs damage that was not found before a restart, if a command itself meets the damage, or if a restart follows a later command
that used a cached value of the damaged block. A failed read of a watch, or one on the loop, still restarts the replica.

**Tests.** `TestDamagedPreloadFailsOnlyItsRequest`, `TestDamagedPreloadFailsItsRequestAfterAStepDown`, `TestOnlyReplicaAppliesNoEntryFromBeforeItsDamageAfterACrash` and
`TestTimeoutNamesTheRefusalOfALeaderThatAnswersPings` fail without the fix. `TestReopenedOnlyReplicaTakesNoCheckpointForItsKnownDamage` guards against a checkpoint per restart.
