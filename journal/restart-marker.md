# Restarts without an operator

## Problem

With one node of three dead, an ordinary restart of a second stopped the shard until an operator ran `primakv recover` and accepted a
"possible loss". Both remaining disks were intact. [lost-state.md](lost-state.md) explains why: from its disk alone, a restarted replica cannot be
told from a stale copy. The evidence has to lie outside the data directory.

## The marker

Each node maps a file in `--runtime-dir`, whose name has the boot ID. It holds 192 bytes per group: the replica ID, the durable term, vote and last entry,
the last written entry, and the fence. A replica whose disk lies between the durable and the written state starts as *resumed*.

| option | result |
| --- | --- |
| A token written at a clean shutdown | Misses `kill -9`. Not built. |
| A run ID in both places | A copy taken during the same run matches. Not built. |
| Equality with the last written state | `kill -9` drops buffered records, so an intact disk would not match. Not built. |
| Only a lower bound | A stale copy from a later run on another host passes. `TestStaleCopyFromAnotherHostDoesNotMatchTheMarker` fails with it. |
| Chosen: both bounds, two records and a selector per slot | One write and one sync cost 43 to 50 ns together (`BenchmarkRecordWriteAndSync`, 3 runs, a shared machine). No system call. |

A node that cannot open its marker warns and runs without one. Refusing to start would break containers with a read-only `/dev/shm`, and a run without a marker
is the same as one on another host. Nothing deletes a marker before the next reboot; one is 25 KB at 128 shards.

## A marker on a former host

A node moves to another host with a copy of its directory, commits there, and is then started on the first host. The stale disk matches the stale marker.

- A majority durably records each unmarked run's ID. That needs a new log entry type and checkpoint field, and after a reboot of all nodes no majority can commit it. Not built.
- A vector of incarnation numbers in each message. A failed campaign would number a run that has since become trusted, and the repair for that opened another hole. Reasoned, not built.
- Chosen: one log position per group, the **fence**. It needs no identities, because the first host's log ends before any entry that was created after the second host started.
  Every message has the sender's fence, receivers keep the maximum, and a resumed replica whose log is before it becomes recovering. The fence is stored only in markers:
  a replica that loses it is recovering, and its own rejoin sets a later one.

A leader sets the fence at a new entry for each rejoin of a recovering or empty replica. A candidate that needs such a replica, or is one, sets it at the start of its term.

## Four versions

| version | what failed | found by |
| --- | --- | --- |
| 1. The leader raises the fence at once, if its other voters seem responsive. | A voter stopped, and 100 ms later a new learner asked to rejoin. The fence voided that voter's marker while the third node was dead: the outage that this work was to remove. | 1 of 3,000 simulator seeds |
| 2. It first commits the fence's entry, so every voter that the group needs has reached it. | **A lost write.** That entry was sent before the fence was raised. A delayed copy brought the stale log up to the fence. | the model, in 625,201 states; 3,000 seeds showed no lost write |
| 3. Meanwhile it sends the requester no entries. | A leader with a damaged table sends no snapshot. With one follower behind its log it committed nothing, so the third replica could never rejoin. Raft's ReadIndex also waits for a commit. | 2 of 10,000 seeds |
| 4. A probe replaces ReadIndex, and a damaged leader does not wait for the commit. | Nothing so far. | |

Each has a scripted test in `internal/multiraft/restart_test.go`. A resumed replica could not be trusted on the leader's word alone either: with version 1, the model elected two
leaders in one term among 4 voters (4,386,864 states). It needs the same round as any other, in which it may itself answer.

Three other counterexamples were errors of the model. It let a leadership transfer raise the fence, ignored the fence in pre-votes, and remembered only the last fence that was sent to a replica.

## Evidence

- The model: see [election-model.md](election-model.md#markers-and-joint-consensus).
- The simulator loses the marker in half of its crashes, and returns nodes to former hosts. Half of its runs end with a dead node and a restart, and require a commit on all shards
  within 3 s. Seeds 22,000,001 to 22,006,000 and 23,000,001 to 23,005,000 passed, with 5,247 such restarts and 1,542 returns. Without the fence, 7 of 500 seeds failed.
- That check first failed 3 seeds for reasons outside its subject. Once the shard was still being rebuilt when the node died. Twice the client had an outdated map and did not find
  the metadata group within 5 s; a router asks one random node at a time for a newer map. The check now waits for a healthy cluster and gives its client the current map.
- Real processes on a shared machine, from the restart to a commit on all shards: 0.16, 0.16, 0.20 and 1.19 s when idle (`TestCommitsResumeAfterARestartWhileANodeIsDead`), and
  0.18, 1.04 and 1.36 s under load (scenario `disk-loss`, seeds 1 to 3). These are from version 3.
- Of 28 mutants of version 3, 7 passed every test. Each now fails one in `internal/recovery/state_test.go` or `configuration_test.go`.

Tests that need a distrusted restart now delete the marker, as a reboot does: `TestRecover`, `TestRecoverAfterOverlappingFailures`, and the scenario's cases for `recover`,
a torn log tail and a corrupt table. The last two may leave a replica's log intact, and it then rightly resumes.

## Limits

- A marker is void if another replica of the group rejoined while its node was down. If a third node then dies, the shard waits as before. A fence per replica would remove that, at the price of a vector in each message.
- `primakv recover` raises no fence on the dead node. After it ran on a moved node, the former host's directory must not be started again.
- A snapshot of a virtual machine with its memory restores the marker, and the process too. No rule here covers that; see [bug-memory-snapshot.md](bug-memory-snapshot.md).
