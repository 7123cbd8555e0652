# Where the documents promised less than the specification, or contradicted each other

An independent reader (a model) listed 32 such places in the second version. This is how each was settled.

## Less than the specification

| subject | result |
| --- | --- |
| Outcomes expire. | Intended: an expired outcome is an explicit error. The shorter retention of a late abort was a bug, and is fixed. |
| P2 said "every transaction", and the specification "every read". | P2 has the specification's words again. A snapshot cannot also see later commits, so a transaction's reads start with its snapshot. |
| `SkipLocked` omits entries. | Kept. The caller asks for it, and it returns only committed, current entries. A claim no longer skips an acknowledged job that nobody has reserved. |
| An attempt that does not commit may see an older snapshot. | Kept. That snapshot is consistent and has every commit that preceded the transaction, which is what the specification requires. |
| `recover` can leave a transaction partly applied. | No fix is possible: it runs only after a majority has lost its data. What it loses beyond that was fixed, in the files `bug-recover-*`. |
| Wire clients are trusted. | Timestamps, prewrites and decisions are now checked. No server can check a client's validations; the rest is a known issue. |
| A shard waits for a dead node if another has rebooted. | Intended: the alternative trusts a stale disk. |
| All transactions need the metadata group. | Kept. Each takes a timestamp, so each touches that group, and the specification lets those be delayed. |
| An abort can leave locks on an unreachable shard. | As in the specification. They end when it reconnects, and heartbeats no longer keep them. |
| The peak load was shown on 48 nodes, not on a few hundred. | The README says so. `docs/performance.md` of 6de2e5db has the runs. |
| A hot key commits a few hundred times a second. | A speed limit, not a fault. Its starvation bugs were fixed. |
| Clusters of one or two nodes have fewer replicas. | Kept. A single node now refuses a stale directory that its marker reveals. |

## Contradictions

| subject | result |
| --- | --- |
| Equal shares, against a measured ratio of 32. | The behaviour was at fault: the floor of the shard window. Fixed; the old figure is marked as predating that. |
| Recovery from overload. | Several feedback loops were fixed. The goodput above capacity is a speed figure. |
| "No failure" beside a missed target. | The README gives both runs, and says "no failed transaction". |
| What a client certificate allows. | The help was wrong, and is corrected. |
| A repeated gateway `Commit` changed its answer. | The behaviour was at fault. The reason of an abort is stored. |
| Which errors of `Commit` mean "not committed". | All but `ErrOutcomeUnknown`. A sent commit that gets `ErrTxnTooOld`, `ErrNotPrepared` or `ErrClosed` is wrapped in it. |
| Exit code 6, `resolve` and 130. | [The advice was at fault](bug-unknown-outcome-advice-never-settles.md). The manual states the other codes. |
| `recover` "needs no quorum". | The help was wrong: a majority must run. |
| A moved node's former directory. | The fence voids it. The case that remains after `recover` is a known issue. |
| When the retention starts. | At the decision. |
| A snapshot lasts an hour, but not for a client that is cut off. | Stated. A node cannot tell that client from a dead one, and dead workers are normal. Its reads fail with `ErrTxnTooOld`, never wrongly. |
| Snapshot isolation without a snapshot. | Stated in the package reference. |
| Three conditions for a one-phase commit. | All pages now give the same one. |
| Waiting workers "send no requests". | They share one long poll per shard. The reference says so. |
| "The oldest due job". | The reference names the reserved jobs that a claim skips. |
| The memory limit as a "budget". | The behaviour was at fault; see the memory bugs. The help states the minimum and the container rule. |
| 300 MiB of log. | The sizing rule links to the larger limits beside a lagging follower. |
| Backups "no longer delay" others. | The changelog states the mechanism, and the missed targets stay in the figures. |
| An unreachable shard "delays no other". | The behaviour was at fault in the client's windows and the gateway's budget, and is fixed. Waiting calls still occupy their callers. |
| Times without a number. | `Open` and `ErrUnavailable` 5 s, `Close` 2 s, `ErrOverloaded` a second before the deadline, a decided lock 500 ms after a reconnection, or 2 s while its primary answers slowly. |
