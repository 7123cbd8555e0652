# An uncontended gateway commit aborted at a short stall

**Found by** a review of the project's history. It had been [fixed once](gateway.md#lock-ttl), and after its return the tests forced a long `lockTtlMs`.

**How it showed.** A `Commit` got `aborted` when its node stalled for longer than the lock TTL of 50 ms.

**Fix.** The gateway's default TTL is 2 s again, and no gateway test sets one. A gateway's coordinator dies only with its node, and a repeated `Commit` then finishes the transaction.

**Cost.** If nobody repeats it, its keys are blocked for 2 s.

**Test.** `TestGatewayCommitsOutlastShortStalls`.
