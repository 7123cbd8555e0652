# Followers prove the rollback of their leader

This replaces [the client's confirmation of the oracle](oracle-confirmation.md), and reads that need only a lease.

## Problem

A leader that is restored with its memory keeps its term. [Clocks](continuous-trust.md) showed that only after 2 s, and only in Raft messages, so the leader
[forked its log](bug-restored-leader-forks-its-log.md), [reissued timestamps](bug-restored-oracle-reissues-timestamps.md) and [served stale reads](bug-restored-leader-serves-stale-reads.md)
beside followers that had everything that it had forgotten.

## Rule

Whatever a leader tells a client follows a quorum's response, to an entry or to a round of heartbeats. A rollback that matters has therefore left a trace on a quorum, and
`internal/multiraft/witness.go` returns that trace to the leader in each response.

| part | why it is needed |
| --- | --- |
| A response has the checksums of the follower's last 16 entries. | An index alone is equal once the restored leader has appended as many entries. One checksum is equal after a client's retry. |
| It names the highest round that the follower has received, with a nonce. | Timestamps and reads log nothing. The nonce is the loop's time, because a restored process repeats its random numbers. |
| One round is in flight. | Otherwise a leader whose first heartbeats are lost passes the follower's number, and the follower overwrites its evidence. |
| The follower refuses an append that contradicts an entry or a round. | A later leader would commit it, although its conditions and its commit timestamp rest on the forgotten state. |
| A round names the leader's last index. | It tells a large append that heartbeats have overtaken from one of a leader that has forgotten them. |
| A heartbeat response names the last acknowledged entry, and a leader that has missed that acknowledgement applies the entry before it ends a round. | The snapshot may hold a prewrite that only the original has committed and answered. The logs are then equal, but a read would miss the lock. |
| A shard observes a read's timestamp before the round. | A snapshot then has that timestamp, or lacks the round. |
| A rejoin request has the same evidence. | The leader would otherwise replace a restarted follower for having the acknowledged entries. |

A leader that finds such evidence counts an interruption, so all replicas of its node become recovering.

## Rejected

| option | reason |
| --- | --- |
| Each read carries the oracle's time, and only a disagreement needs a round. | Built in unreleased work. It served a read that the network had held since the snapshot. Its repair, repeating slow reads, still missed a sender that was restored too. |
| The follower echoes tokens that it has issued, without a nonce. | The last round before the restore leaves no evidence. Reasoned. |
| The leader waits for all responsive followers. | It would also cover a restored leader beside one lagging follower, but the slowest follower would set each latency. Reasoned. |
| Early reads need no round, since a commit validates them. | An attempt that does not commit could see a state from before an acknowledged commit. |
| Promise safety only with `/dev/vmclock0`. | Few machines have it. |

## Cost

Each read, scan, validation and timestamp takes one more round trip, and under load up to another for the round in flight. A leader without a quorum answers no read.

| simulated, in round trips | before | after |
| --- | ---: | ---: |
| no read, one shard | 3 | 4 |
| no read, several shards | 4 | 4 |
| one read | 5 | 6 |
| two reads, or a scan and a read, or a validated read | 6 | 8 |

A contended key committed 432 times per second in a simulation that used to require 550. An append and its response each grow by about 100 bytes.

At a round trip of 1 s, a timestamp now takes up to 3 s, and the wait for one of a router's two requests used up the timeout of 5 s
(`TestConcurrentCommitsFinishAtARoundTripOfOneSecond`). A router therefore sends a further request once the latest is 500 ms old.

Three alternating runs of 10 s of `shapes three-nodes --memory-limit 1GiB -- --workers 256`, with the nodes on 3 CPUs and the client on 1 of a busy machine, lost 27% of the rate.
In that closed loop, the added latency and the added messages both count, and they were not separated.

| | txn/s | p50, ms | p99, ms |
| --- | --- | --- | --- |
| before | 10,823, 11,776, 11,819 | 21, 19, 19 | 44, 41, 44 |
| after | 8,301, 9,208, 7,622 | 26, 23, 28 | 57, 54, 64 |

## Compatibility

The new fields are not stored, and version 4 ignores them, so they need no finalization. A leader or follower of version 4 gives no protection. A client of version 4 still offers to
confirm the oracle, and accepts a response without a term as confirmed. A new follower refuses the fork of a restored leader of version 4, which does not learn why, so that group
may commit nothing until the leader restarts. That case was not run.

## Checks

3,000 new simulator seeds showed no stale read, fork or reused timestamp. In one, the simulator took a restored node for repaired by a report from before its interruption, lost a second
node, and failed on the correct refusal of `recover`. It now waits for a later report.

With QEMU, 3 of about 20 restores left the guest without a console or a network. After one more, the console worked, but the cluster had no leader for 80 s and no node logged a warning. That did not repeat
in 12 further restores, and its cause is unknown.

## Limits

- A restored leader and followers that have received nothing since the snapshot can be a majority. Only clocks show that, as for [a restored follower](bug-restored-follower-elects-a-lagging-leader.md).
- A [standby follower](standby-followers.md) is such a follower if the original leader ran for less than 12 ms after the snapshot.
- A follower that restarts forgets the round, but not the entries.
- Two different entries have the same checksum with a probability of 2^-32.
