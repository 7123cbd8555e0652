# A cluster stayed overloaded after a burst, a pause or a restart

**Found by** an independent tester (a model) of scale, on 3 nodes whose uplinks had 50 Mbit/s and carried 46% of that.

**Symptom.** After 5 s at four times the load, or one node's pause, the links stayed full for as long as the run lasted. Many transactions timed out,
and there was about one election a second.

**Causes and fixes.** Each of these turned a full link into more traffic or less capacity. The tester found the first three.

| cause | fix |
| --- | --- |
| Heartbeats waited behind entries. | They [precede the backlog](bug-large-transaction-stalls-all-shards.md). |
| A leader with a full link passed for slow, and gave all of its shards to the next. | Round trips during a backlog do not count, unless one node alone has it for 10 s. |
| Each heartbeat response repeated a probe with its entries. | A repeated probe is empty. |
| A shard accepted 4 MiB of proposals, seconds of its link, before any window learned of a delay. Resent prewrites were proposed again. | Queued proposals are bounded by 250 ms of the recent rate, and a copy joins its original. |
| Each start or end of connection sharing reordered appends, and the leader repeated all entries in flight. | Appends stay on one connection. |
| Raft ignores an append that starts below the follower's commit index, so the follower rejected all later ones. | The follower skips only the committed entries. |

With the first three fixes, the burst caused no election for 20 s, but goodput still fell to 4%. With the fourth, 3 of 5 pauses still did not recover.
Counting the repeated bytes per link showed the fifth, and a trace of one group the sixth.

With all, one run each of a pause, a `kill -9`, and bursts on 6 nodes, at 200 Mbit/s and with values of 500 bytes had no failed transaction, and was back at
its earlier latency within 15 s. The fleet's sequence on hundreds of nodes, with CPUs as the bottleneck, was not repeated.

**Failed attempts.** Emptying every probe after a heartbeat response or a rejection failed 1 of 90 simulations of packet loss, against none before. Testing Raft's state
when a probe is sent missed the probes of a resumed follower's queued responses, because a later response of the same batch ends that state.
A peer's saturation first excused any backlog, which hid a slow receiver forever.

**Also fixed.** A change of timing made a simulation move a leadership when five nodes restarted. Their median round trips, of a few samples, had become
the reference. A node now contributes none for 2 s.

**Cost.** A node whose link alone is too slow for its load keeps its leaderships for 10 s longer, or up to a minute if a peer's link was full too. At a round
trip above about 500 ms, a shard's entries may stay as small as 64 KiB. Appends no longer share packets with responses. The effects on speed were not measured.

**Tests.** `link_load_test.go` in `internal/health`, `repeated_probe_test.go` in `internal/multiraft`, `replication_progress_test.go` in `internal/shard`,
and `TestAppendsKeepTheirOrderWhenTheSharingStarts`. No test in the repository shapes real links.
