# A timeout on a damaged only replica did not name the damage

**Found by** an independent tester (a model) of the operator's tools. `scan` and `backup` ended with `node 1 does not lead group 2` on a cluster of one node.

**Cause.** A read of a damaged table closes the state machine, and the replica refuses calls with `NOT_LEADER` until it has reopened. The client reports the last refusal, whose message had no reason.

**Fix.** `Replica.DescribeRefusal` appends the engine's damage, with the table's name, to a replica's redirects and to a shard's step-down error.

**Failed attempt.** With the damage only in redirects, 2 of 6 scans still ended with `the leader of shard 2 stepped down`.

**Limit.** A command that is cancelled before its request times out has no cause to print: `backup` with a `--timeout` of 5 s or less, or a `scan` whose request starts over 0.5 s after its last result.
Nor has a request that times out just as the replica has reopened. `status` names the damage then too.

**Cost.** Each such refusal takes the engine's mutex for damage.

**Tests.** `TestTimeoutOnADamagedOnlyReplicaNamesTheTable` and `TestStepDownErrorNamesTheDamageOfTheReplica`.
