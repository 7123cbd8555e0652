# On a slow link, a large value expired its transaction's other locks

**Found by** an independent tester (a model) of scale.

**How it showed.** At 3 Mbit/s, an `Update` with one value of 1 MiB was aborted in every attempt.

**Cause.** Its heartbeats waited behind its own prewrite, and the TTL assumed 10 MB/s.

**Fix.** The heartbeats of locks precede a connection's backlog. They cannot pass the buffers of the network, so the TTL also allows 4 µs per byte, up to its limit of 2 s. The transaction now takes one attempt, in the 2.9 s that the link needs.

The longer TTL alone was not enough. With both changes the case still failed, for a new cause: pings also wait behind the upload, so the client took the leader for unreachable and sent the value again through a relay. A node's acknowledgement of data now counts as a response.

**Cost.** The locks of a dead client's large transaction last longer: 2 s instead of 0.15 s for 1 MiB.

**Tests.** `TestLargeValueOnSlowLinkLeavesItsOwnLocksAlive`, `TestLockHeartbeatsOvertakeALargeRequest`, `TestReceiverLearnsOfAnAcknowledgement`, `TestClientDoesNotRelayWhileLeaderAcknowledgesData`.
