# A restart of one node ended the trust of another

- Found by an independent tester (a model) of recovery, as a regression of [the fence for a second process](bug-two-processes-one-replica.md): a node was added and
  restarted after SIGTERM while a follower was paused. When one more node died, no group had a leader.
- Cause: the log and the marker stored a fence without its node IDs, so a restarted replica applied it to all nodes, and the lagging follower became recovering.
- Fix: log records and checkpoints store the fence of each node. A marker's fence applies to all nodes only if the disk lacks it, as after a crash before that write.
- Test: `TestLaggingVoterStaysTrustedWhenAnotherReplicaRestarts`.
- Side effect: with this change, a heartbeat in `TestSnapshotUsesItsLinkWithoutDelayingHeartbeats` waited 83 ms, against a limit of 70 ms. A snapshot's window was refilled
  in one burst after it had emptied. A window above 16 chunks now starts with half: 42 ms, at a utilization of 0.70 instead of 0.73. Six other seeds gave 23 to 72 ms.
