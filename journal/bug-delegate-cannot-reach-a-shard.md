# A client committed nothing on a shard that only its delegate could not reach

**Found by** an independent tester (a model) of the fixes to the clients. The fourth version has it too.

**Symptom.** On 7 nodes, the links between one node and all three nodes of a shard are cut. The shard serves, and the clients reach it. Those whose delegate was that node,
3 to 6 of 40, committed nothing there in 35 s.

**Cause.** After a failed forwarded probe, only reads, scans and prewrites went directly. The shard counted as unreachable although those reads succeeded,
and each commit waited for an `InspectLock` that was still forwarded.

**Fix.** While the latest probe of a shard has failed, all requests for it go directly, and no commit that writes or validates it is delegated. After a direct response,
the client's own router decides whether the shard is reachable. Forwarding resumes when a probe succeeds. A slow delegated commit now probes the shards that it validates too.

**Rejected**, by reasoning: the tester's proposal to make that shard's leader the delegate. A client that uses two shards whose leaders do not reach each other would alternate, and pay for the detection each time.

**Cost.** The detection still takes 6 s, and a call that was forwarded before it runs to its timeout. In the tester's script, all 40 clients now commit, with one shard or two. Each of the 7 and 9 affected
clients had one `Update` fail at its deadline of 10 s, and none afterward. In a real outage, a client that only writes now connects to the shard's nodes, as one that reads did before.

**Tests.** `TestCommitBypassesADelegateThatCannotReachItsShard` and `TestCommitIsNotDelegatedIfTheDelegateCannotReachOneOfItsShards` failed before.
`TestFirstForwardedReadBypassesADelegateThatCannotReachItsShard` is an expected failure for the call before the detection.
