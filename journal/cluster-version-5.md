# Cluster version 5

## Problem

c4ec086 promises upgrades without an outage, and a rollback until the finalization. Several fixes store new fields, at which that release stops.

## Choice

All stored changes belong to one version. `internal/wire/testdata/stored_schema.txt` lists them. At version 4, a new binary stores none, so those fixes wait for `upgrade finalize`.

Fields that are only sent, and that c4ec086 ignores, are not gated: the evidence of a leader's rollback, the hints of the wait queue, and some details of reports and tokens. Gating them
would have delayed fixes for lost data until the finalization. An old leader does refuse new fields of requests that it may log, so `recover` [omits them or refuses to start](bug-recover-fails-on-the-previous-release.md).

These later changes are not gated either. A reviewer (a model) checked them by reading, and missed the two linked bugs, which a tester (a model) then found on real processes.

| change | beside c4ec086 |
| --- | --- |
| `ScanResponse.reservation_id`, `has_unconfirmed_reservation`, `ConfirmReservationsRequest` | An old leader sets neither field. An old node refuses the request, whose answer nobody awaits, and the reservation stays unconfirmed. |
| `Error.unresolved_lock` | An old client ignores it. A new one answers with requests that the old release has. |
| `RaftMessage.peer_clocks` | It is ignored, and an old leader passes on no clocks. |
| `RaftMessage.unsynced_challenge` | Such a vote has no `challenge`, so an old candidate discards it. |
| the vote in the restart marker | It is in padding that the old release neither reads nor clears. It is [void](bug-ballot-outlasts-a-rollback.md) once that release has written the slot. |
| the durable end in `EXTENT-1`, the commit marker, the cluster marker | The old release opens none of these files. The first two stay lower bounds while it only appends. The commit marker [does not](bug-commit-marker-outlasts-an-undone-upgrade.md) if all directories are restored under it. |
| `stored_bytes` in reports and the status; `ReplicaStatus.replicated_term`, `replicated_index`, `member_replica_ids`; `has_unfinished_rebuild` | They are only sent. An old node leaves them empty. |
| `VerifyShardsRequest` | `recover` does not send it to an old node, and names that node's shards as unchecked. Its author ran that on real processes. |
| `ReplicaStatus.commit_term` and `pre_vote_hold_ns`, `ReportResponse.missing_commits`, `ReplicaLog.reported_commit`, `NodeInspection.commits` | They are only sent. An old node neither reports a commit nor withholds a pre-vote, and the response of an old metadata leader ends the wait. |
| `RaftMessage.commit` and `commit_term` in a health probe | They are only sent. An old node leaves them empty, and ignores them. |
| the cancellation of a pending version | It clears a field that the old release has. |

`NodeIdentity.watched_runs`, `FreezeRequest.takeover_count`, `MetadataState.commits` and `ReplicaState.term_ends` are gated.

## Test

`TestRollingUpgrade` builds c4ec086 from the Git history, and runs an upgrade, a rollback, a second upgrade and the finalization under load, with and without crashes.
Its first runs failed with `no job is due`, which is a bug of the old nodes, so it tolerates that answer while one may run.

An independent tester (a model) opened directories of e702103, 2bce71a, 4a1791b and c4ec086 with the new binary: 12 of 12 were whole.
