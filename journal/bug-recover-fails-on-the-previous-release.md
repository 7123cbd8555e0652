# `recover --accept-data-loss` failed halfway on a node of the previous release

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Two disks were lost before the third node was upgraded. The new command retired the nodes, sealed all shards and failed with `ReopenRequest has the unknown field 3`.
A second run reported the whole history as possibly lost.

**Cause.** The field was assumed to be ignored by old nodes, like others that are only sent. A leader refuses unknown fields in every request that it may log.

**Fix.** The field is sent from cluster version 5 on; a shard stored it only then anyway. Two new updates of the metadata group had the same fault, and cannot be omitted. A run that may need them,
which takes a damaged shard or `--confirm-current` without `--accept-data-loss`, now refuses before it changes anything if a survivor runs the previous release.
Refusing every such run was rejected: the restart would cost a running survivor its proof of being current.

**Test.** `TestRecoverAcceptsALossOnANodeOfTheRelease`, on the binary of c4ec086.
