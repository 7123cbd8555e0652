# `recover` of 1,024 shards never ended

- Found by an independent tester (a model) of recovery: no commit succeeded in 181 s, and a node reached 763 MiB with a limit of 512 MiB.
- Cause: each recovered shard sent its recovery fence to every other shard, and repeated each request without a limit.
- Fix: it sends one request to the metadata group, which replicates the highest fence and sends it once to each shard. The requests that arrive
  meanwhile share the next broadcast. An unreachable shard gets the fence with the watermarks. The same case now serves after 10 s, in 319 MiB.
- Rejected: the watermarks alone would leave a reachable primary without the fence for up to a second after the recovered shard serves.
- Cost: one request and one entry per shard and broadcast. If a shard is unreachable, a recovered one accepts no prewrite for up to 4 s.
- Tests: `TestRecoveryFencesShareABroadcast`, script `recovery_fence`.
