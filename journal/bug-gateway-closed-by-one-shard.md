# Retries for one unavailable shard made a gateway refuse all new transactions

**Found by** an independent tester (a model) of the gateway, with 20 callers that repeated a `Read` as documented.

**Symptom.** From about 10 s on, 17 of 22 reads of a healthy shard through that node failed after 15 s.

**Cause.** A resumed transaction bypassed the client window, but was counted in it and lowered its limit with each timeout. Successful reads also never left the window.

**Fix.** The window neither counts nor measures resumed transactions. None of the 22 reads fails.

**Cost.** A gateway's client window now covers only the taking of snapshots. The shard windows and the gateway's budgets limit the other calls. Goodput under overload was not measured.

**Tests.** `TestResumedReadsOfAnUnavailableShardDelayNoBegin` and `TestSuccessfulResumedReadLeavesNothingInTheClientWindow` in `internal/coordinator`.
