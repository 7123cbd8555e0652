# No forged heartbeats

## Problem

A heartbeat tells Raft that its sender leads the term. The product made heartbeats outside the library to obtain their side effects, which the library does not promise.
[joint-consensus.md](joint-consensus.md) counted two. There were four, and the first named a sender that was no leader.

## What replaced them

These were checked against the source of `go.etcd.io/raft/v3` 3.7.0.

| purpose of the heartbeat | replacement | not built |
| --- | --- | --- |
| Pass a commit index between a candidate and a replica that cannot campaign. | Raise the index in the store, and start a new `RawNode` on it. Without a leader, `Storage.InitialState` is the library's only source of a commit index. | Removing the exchange: without either direction, a test has no leader. |
| End a pre-vote, during which Raft ignores `MsgTimeoutNow`. | The same restart. `ForgetLeader` acts only on a follower. | Waiting for the next heartbeat: the leader drops proposals for up to 100 ms. |
| Resume replication at once after a rejoin. | Deliver the leader's last message again, as a network may. | Sending the acceptance with the next heartbeat: one message type fewer, but each rejoin, and the first commit after a power loss, would take up to 100 ms longer. |
| Send the challenge that confirms a loss of state. | Add it to Raft's next append or heartbeat. | |

A restart of the `RawNode` keeps the state machine and the entry cache, and starts at the applied index with the applied configuration. It requires a durable log. Otherwise the exchange
waits for the next campaign, and the transfer times out. The target of a transfer has synced every entry, so that needs another record in flight, such as that of an applied configuration change.

Both uses are rare, so a throwaway build restarted the `RawNode` before a tenth of all messages from a leader. It passed the tests of `multiraft` and 400 simulator seeds.

The first version put the challenge into every heartbeat until the peer responded. A later run of that peer then repeated it too, and `TestDelayedReplyToAChallengeRemovesNoHealthyReplica`,
which withholds all such replies, never saw it rejoin. Each request that shows a loss now causes one challenge.

Three inputs still do not come unchanged from a peer's `RawNode`. Each states only what its real sender did:

- A voter refuses a pre-vote for a term that it has reached. Dropping the request would leave the candidate without that term.
- The acknowledgement of a streamed snapshot becomes the `MsgAppResp` to Raft's `MsgSnap`. `ReportSnapshot` would pause the follower until its next heartbeat response.
- A follower omits the commit index of a heartbeat unless its log ends in that term.

## Cost

Virtual milliseconds in the test cluster of `multiraft`, with 3 voters: the mean and the maximum of 200 seeds.

| from the start of a node until | before | after |
| --- | --- | --- |
| it is trusted after a kill | 50, 101 | 47, 102 |
| it is trusted after a reboot | 52, 102 | 49, 104 |
| it is a voter after a wipe | 349, 401 | **448, 502** |
| a commit after a reboot of all nodes, one of them wiped | 6, 7 | 5, 7 |
| a commit after a kill of the leader beside a dead node | 694, 1,552 | 693, 792 |

A rebuild starts one heartbeat interval later, because the challenge waits for Raft's next message.

## Size

A `State` now knows its replica, so no call passes a description of the leader or the log. The probes of candidates and leaders share their code, the pre-vote and the vote share a type, and
a leader tracks one run per peer instead of two. The limit of one rejoin request per tick is gone: a replica answers each message of its leader once, as any follower does.

The count is `wc -l` of package `recovery` without its tests, `recovery.go`, `removal.go` and `tombstone.go` of `multiraft`, and the marker's files in `server`.

| | e702103, in its own files | before | after |
| --- | ---: | ---: | ---: |
| the marker's files | 0 | 169 | 169 |
| the rest, with the fence that the marker needs | 813 | 893 | 842 |
| total | 813 | 1,062 | 1,011 |

The product as a whole did not shrink: the restart of the `RawNode`, the hook for the challenge and a longer package comment added as many lines outside those files. The six invariants remain. The model has a
counterexample for the rules of the first five, and scripted tests have them for the sixth. [learner-only-return.md](learner-only-return.md) covers the one design that would remove an invariant.

## Evidence

No scripted or random test changed its scenario or its assertions. Of 14 mutants of the rewritten code, 12 failed a test. `TestCommitIndexIsAdoptedOnlyOnceTheLogIsDurable` and
`TestRecoveryQuorumWaitsForTheVoteOfTheCandidate` were added for the other two. Simulator seeds 40,000,000 to 40,004,999 passed, with 2,424 restarts beside a dead node, 723 returns to a former host and 4,063
replacements for lost state. So did 600 seeds of each `TestMoves` test.
