# A dead node and a former host can serve the state from before `recover`

**Found by** the model that fixed `recover`, by reasoning. It is open.

**How it shows.** One node is dead, a second moves to an empty host, and the third is recovered and acknowledges writes. While the third is unreachable, the dead node
and the second node's former host start, each with its restart marker. They elect a leader and serve the old values.

**Cause.** A forced election has only one of the three former replicas, so the other two are a majority that has seen nothing of it.

**Why no rule in the nodes can fix it.** Those two are in the state of a run in which they restarted while the third node died, and that run must keep serving.
The manual tells the operator to keep the former host down until the dead node has returned or been removed.

**Test.** `TestFormerHostAndDeadNodeServeNoStateFromBeforeRecover`, an expected failure.
