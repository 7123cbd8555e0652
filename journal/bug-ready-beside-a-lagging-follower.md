# `status` and `/readyz` said ready beside a lagging follower

- Found by an independent tester (a model) of membership changes. A follower was paused during a load of 150 MB. Two seconds after the pause everything reported
  ready, and stopping another node made writes time out.
- Cause: readiness checked only that the replica had rejoined since its start.
- Fix: a leader times how long each peer takes to acknowledge the entries that were committed at the start of a round. Above 2 s the peer is lagging, until a round is
  short again or it has every committed entry. The leader reports that for `status`, and tells voters in its heartbeats for `/readyz`.
- Rejected: comparing the indexes of two reports, which are up to seconds apart.
- Cost: a node that is more than 2 s behind under load answers `/readyz` with 503. A heartbeat is 3 bytes longer.
- With the field in heartbeats to learners too, which are not ready anyway, one case of `TestSnapshotUsesItsLinkWithoutDelayingHeartbeats` measured 78 ms instead of 50, above its
  limit of 70. Its result seems to depend on where the heartbeats fall in the burst after a drained window.
- Tests: `TestFollowerThatLacksCommittedEntriesIsLagging`, `TestFollowerWithAShortConstantDelayIsNotLagging`, `TestGroupWithALaggingFollowerIsNotReady`.
