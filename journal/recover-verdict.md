# `recover` counts only replicas that are proven to be current

## Problem

The plan counted every disk without evidence against it. Each earlier fix had added a kind of evidence: the restart marker, the fence of all nodes, a
suspected restore. Independent testers (models) then lost writes in nine ways that none of these covers.

No detector can be complete. A and B commit while C lags, A dies, and B reboots. B's disk is current, or it is a copy from before further commits. The
bytes on B and C are the same in both cases, so the only sound verdict is "unproven".

## Decision

A shard is lossless if every majority of its voters has an intact survivor. A replica is intact if it is trusted or its node is in `--confirm-current`,
and no evidence contradicts that.

| option | verdict |
| --- | --- |
| More detectors, such as a start counter. | Each leaves the case above. |
| Require `--accept-data-loss`. | Every overlap of two crashes would leave a loss report, and the flag would hide a real loss on another shard. |
| Also accept two untrusted survivors of a majority, as an election does. | It assumes at most one old copy, and `recover` runs when the fault model may be exceeded. A group that meets this rule elects a leader anyway. |
| Chosen: trusted replicas, and a separate flag that names nodes. | The operator knows of a restore. The nodes know of the rest. |

These override the flag: the restart marker, a fence that all members had reached, a restore that the hypervisor or a clock has shown, an
[unfinished rebuild](bug-rebuilding-replica-counts-as-intact.md), a [stored retirement](bug-recover-counts-a-retired-directory.md), a commit that only an
unconfirmed log has, and a [loss that the audit proves](bug-recover-keeps-a-refuted-confirmation.md).

The source of a lossless plan is intact too, so a restored leader's fork cannot win by its length.

The trust comes from `ReplicaStatus.recovering`, which every release reports. The command of this release therefore gives the new verdict on a cluster of
the previous one. The previous command gives the old verdict on any cluster.

## The model

The election model had passed its own record of lost disks to the planner as `HasLostState`, which no node knows. It now passes only the trust and the
rebuild target. It plans twice in every state: without confirmations, and with those of an operator who knows which disks were restored, but also
confirms a replaced one. A planner that counts every disk fails it, and so does one without the rebuild target.

## Cost

The flag is needed whenever a survivor on which the proof rests has restarted or paused, which is the usual reason for a recovery without a lost disk.
Such a command used to succeed, and now exits with 2 until the flag is added. `status` and the refusal printed it, which was [a mistake](bug-status-fills-in-a-confirmation.md).

## Variants from earlier reviews

A pause, a survivor that has forgotten a fence, a rollback of all shards to one moment, and a disk that is restored with its marker each left no evidence. In each, the
stale replica has restarted or paused, and cannot catch up without a leader that has its writes, so it is now unproven.

## Checks

3,000 new simulator seeds showed no loss and no false refusal. On real processes, the cases of a rebuild, a retirement, an earlier generation, damage and a proven loss also pass with all nodes
confirmed. A cluster of version 4 with both releases was recovered, and its nodes then returned to the previous release.

## What remains

The rollback of a running process that no clock, peer or hypervisor shows leaves its replicas trusted, [for `recover`](bug-recover-trusts-a-restored-process.md) as for an election.

A false confirmation can lose writes if no evidence exists. So can a node that an earlier recovery named in `--lost`, that was never stopped and has heard of no
survivor: its replicas are still trusted. See [the lost majority](bug-lost-majority-serves.md).
