# `local` printed no `ready` line while a joined node was down

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Every shard served, but the resumed `local` kept waiting.

**Cause.** It waited for every replica, including those of a node that it does not start.

**Fix.** While such a node is down, it waits only for leaders.

**Test.** `TestLocalIsReadyWhileAJoinedNodeIsDown`.
