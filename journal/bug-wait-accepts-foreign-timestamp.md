# The gateway's `Wait` accepted a timestamp ahead of the oracle

**Found by** an independent tester (a model) of the gateway.

**Symptom.** With a `changedAfterTxn` of a replaced cluster, `Wait` answered `fired: false` although a commit had written in the range.

**Cause.** `Wait` copied the ID's start timestamp without the check that `Read` applies.

**Fix.** It checks the ID's [cluster](bug-transaction-ids-name-no-cluster.md), and that the oracle has reached its timestamp.

**Cost.** A `Wait` whose timestamp is newer than any that its node has seen takes one request to the oracle, and gets `unavailable` while the oracle is.

**Tests.** `TestWaitRefusesATimestampAheadOfTheOracle` and `TestIDsAndTokensOfAnotherClusterAreRefused` in `internal/gateway`.
