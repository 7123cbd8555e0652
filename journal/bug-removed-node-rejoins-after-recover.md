# A removed node rejoined after an unrelated `recover`

**Found by** an independent tester (a model) of users' reports.

**How it showed.** A removed node that still ran erased its identity. Its supervisor restarted it, and it took 5 of 6 shards as a new node.

**Cause.** A node without a log that a recovery excluded was taken for one that had been joining. A removed node has deleted its logs.

**Fix.** If its own map shows it as draining or removed, it is retired like a node with data: it exits, and keeps its directory.

**Test.** `TestRemovedNodeKeepsItsIdentityAfterRecover` failed before the fix.

**Cost.** None.
