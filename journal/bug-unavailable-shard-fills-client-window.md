# Transactions for unavailable shards filled the client window

- Finder: an independent tester (a model) of the clients.
- Symptom: against A2 and A14. With 5 of 20 shards without a quorum and a nearly idle cluster, enqueues that needed only healthy shards
  took a median of up to 2.9 s (p90 12 s), and some got `ErrOverloaded`.
- Cause: a commit probes an unreachable participant with `InspectLock` for up to 5 s. The probe was in no shard window, so the commit stayed
  in the client window, whose limit fell with that latency. The same held for the reads in the shard's window, for commits that had started before the
  outage (prewrite, validation, `Commit`, `Abort`, `Prepare`), and for all requests of a client with a delegate, which never learned of the outage.
  The gateway's resumed commits and a delegate's commits are in no client window.
- Fix:
  - A step that needs an unreachable shard leaves the client window without a latency sample (`outage.go`).
  - A probe counts in its shard's window, so 16 are in flight. Further commits wait there, and fail when a probe times out, as reads do.
  - A client with a delegate forwards one probe per shard of a call that has lasted 1 s, or 250 ms if it is cancelled. After its timeout the shard
    counts as unreachable, and reads and prewrites go to it directly, and so through its window (`forwarding_outage.go`).
- Tests: `internal/coordinator/outage_test.go`. All fail without the fix; `TestCommitsForAnUnreachableShardWaitInItsWindowOnly` has 100 transactions in the client window instead of 0.
- Measured on 5 processes, from 10 s to 40 s after the failure, on a busy machine. No call failed after the fix.

  | Five producers | Medians before | Medians after |
  |---|---|---|
  | enqueue | 10 ms to 2.9 s | 18 to 19 ms |
  | read and enqueue, with a delegate | 120 ms to 1.8 s (three clusters on five CPUs) | 173 to 209 ms (the same), 14 to 16 ms (one cluster) |

- Cost: a commit that waits in the window of an unreachable shard can get `ErrUnavailable` sooner than 5 s after its start. A slow forwarded call causes one
  more request per shard. A client with a delegate needs about 6 s to detect an outage, and its steps count in the client window until then. It detects
  none if each of its calls for that shard is cancelled within 250 ms.
- Rejected without an attempt:
  - Only leaving the client window, which bounds the probes by nothing.
  - Only counting the probes in the shard's window: 16 steps of 5 s per shard would still lower the client window's limit.
  - Direct pings from clients with a delegate: in an overload, thousands of them would connect to every node.
