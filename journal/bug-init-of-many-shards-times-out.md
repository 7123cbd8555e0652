# `init` of 4,096 shards timed out on a busy machine

- Found by an independent tester (a model), as a lead. With three nodes on two busy CPUs, the first activation took 17 to over 30 s, and the elections several seconds more.
- It showed as `not finished within --timeout 30s`, and with `--timeout 240s` as `activate cluster ...: unavailable: no response within 30s`.
- Cause: each activation had its own limit of 30 s, whatever `--timeout` was, and the default `--timeout` ignored the shard count.
- Fix: only `--timeout` limits an activation. Its default is 75 ms per shard, and at least 30 s. One run on the same CPUs then took 29 s.
- Test: `TestInitWaitsForASlowActivationUntilItsContextEnds`, which failed with the second message. The default has no test.
