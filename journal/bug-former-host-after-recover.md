# A moved node's former host counted again after `recover`

- Found by independent testers (models) of membership changes and of node identity: `get` returned the value from before an acknowledged write.
- Causes: `recover` on the moved node trusted it without raising a fence. And the fence was kept only in the restart marker, so a rebooted and recovered node had forgotten it.
- Fix: a forced replica stays recovering until it has won an election or rejoined, and a forced election raises the fence. Log records and checkpoints hold the fence.
- Cost: each replica writes and syncs one more log record when its fence rises.
- Limit: a node that has been dead since before the move knows no fence, and forms a majority with the former host.
- Tests: `TestForcedElectionVoidsTheMarkerOfAFormerHost`, `TestFenceOutlastsAReboot`.
