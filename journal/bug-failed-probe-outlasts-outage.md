# A failed probe outlasted the outage of its shard

- Finder: an independent tester (a model) of the clients. A regression of the fix in `bug-unavailable-shard-fills-client-window.md`.
- Symptom: against A2. After all nodes had stopped for 10 s and 3 of 5 had returned, 8 to 12 of 24 clients with a delegate committed nothing on a healthy shard
  until the last node returned. After the outage, `Txn.Watch` of such a client also kept firing without a commit.
- Cause:
  - `checkDelegateShard` skipped shards with a failed probe. Probes go through the delegate, so all fail while it is down. The client then kept its
    unavailable delegate shard, and no probe could succeed.
  - Only a call to a shard repeated its failed probe, and `RaiseCommitBounds` makes none to an unreachable shard. A watch without a bound fires for any version.
  - `RaiseCommitBounds` also gave up at the first `OVERLOADED`, so a watch loop could spin on an overloaded shard. This was found by reading the code.
- Fix:
  - The choice of the delegate shard uses only the wrapped Router, which pings directly.
  - A failed probe is repeated after 250 ms until one succeeds or the client stops forwarding. The flag therefore clears without calls, as the Router's does,
    for its other readers too: delegation, the probes of participants and the client window.
  - `RaiseCommitBounds` repeats a read that got `OVERLOADED`, after a random delay below 250 ms, within its 2 s.
- Tests, all failing without the fix: `TestDelegateShardIsReplacedByOneWhoseProbeHasFailed`, `TestFailedProbeIsRepeatedWithoutACall` and
  `TestRefusedCommitBoundIsRequestedAgain`. `TestEveryCommitCountsOnAShardWithoutBound` now expects the repeated read.
- Measured on 5 processes: 0 of 24 clients are blocked, with SIGSTOP and with SIGKILL. After the outage, 0 of 240 watches fire without a commit, instead of 33.
  The case of `OVERLOADED` has only its unit test.
- Cost: an idle client keeps one forwarded probe pending per shard that it has found unavailable. `Txn.Watch` takes up to 2 s on an overloaded shard,
  and its watch still fires for any version if the shard refuses for that long.
- Failed attempts: none.
