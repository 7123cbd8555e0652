# `node drain` removed a voter that the metadata quorum needed

- Found by an independent tester (a model) of membership changes. With 2 of 5 nodes down, draining a live one stopped all transactions.
- Cause: with 4 active nodes the group shrinks, and placement dropped the draining member whatever the health of the rest. The group's leader removed it unchecked.
- Fix: a leader removes a voter only while a majority of the remaining ones responds. Placement drops the members that are down first. If it has
  already dropped a live one, because the failures were too recent to show, it restores the voters and chooses again. `status` names a drain that has no target.
- Rejected: the check of the removal for lost state, which needs a majority of the old voters without the removed one. It would block the move of a live replica beside a dead one.
- Cost: such a drain waits until a node returns or is added.
- Tests: `TestDrainKeepsTheQuorumOfTheMetadataGroup`, `TestLeaderKeepsAVoterThatTheQuorumNeeds`.
