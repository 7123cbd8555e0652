# Moves to an unreachable or dead node blocked all other moves

- Found by an independent tester (a model) of membership changes. A new node that reported but could not be dialed held all 8 moves forever, so a dead node was
  never replaced. Moves to a node that had died held them until `--replace-after`.
- Cause: a target was judged by its own reports alone, and a move had no timeout.
- Fix: a group's leader reports each learner without progress for 10 s. That covers a wrong address, a one-way link, a hung disk and a dead node alike. Waiting for
  the leader's own snapshot slots or rate limit counts as progress. A stalled move does not count toward the limit, and goes to another node. If its target is
  live, it gets no new move for 30 s, and `status` names it. With no other node, a shard's move stays, so that a slow copy can still finish.
- Cost: while an unreachable node runs, it delays other moves for about 10 s of every 40.
- Limit: a replica that was already a voter when its node became unreachable stays there while that node reports. `status` lists it as catching up.
- Tests: `TestUnreachableNewNodeBlocksNoRepair`, `TestDrainDoesNotWaitForTheDeadTargetOfOtherMoves`, `TestLearnerWithoutProgressIsStalled`, `TestLearnerWithASlowSnapshotIsNotStalled`.
