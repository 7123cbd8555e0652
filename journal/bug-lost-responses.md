# A node whose responses are lost kept its leaderships

**Finder.** An independent tester (a model) of the router.

**Symptom.** The proxy in front of one of three nodes forwarded data to it, but nothing back. 30 s later, 12 of 12 puts timed out. No data was lost.

**Cause.** A node sends Raft messages, health probes and the responses to probes on the connections that it has dialed. Those worked, so no
follower timed out. Responses to requests, also to relays, use accepted connections. The pool noticed the silence, but replaces a
connection only if a new handshake succeeds, and told nobody otherwise.

**Fix.** Each probe tells its recipient whether an answer is overdue on the connection that the sender has dialed to it. A node is blocked,
with the new cause `responses`, once more than half of its peers, and at least two, have reported that for 50 consecutive ticks while they answer its probes.

**Safety.** A server acknowledges data without an event loop, and any byte ends the silence, so overload and slow links do not count.
A paused or partitioned node gets no answers to its probes, which resets the count. One blocked link gives one report.

**Rejected without a trial.** If the follower alone judged the leader blocked, one bad link would make it campaign. Closing a connection
after a failed probe handshake would drop queued messages under overload. A node's call to its own address may fail where its peers' calls work.

**Measurements.** Three processes, one run each, on a loaded machine. After 30 s of the fault, 12 puts.

| fault | failed puts | blocked with `responses` |
| --- | --- | --- |
| the tester's script, before the fix | 12 | - |
| the tester's script | 0 | not recorded; the node led nothing |
| the same fault on each node, 2 runs with load and 2 without | 0 | that node, once |
| the responses to one peer only | 0 | none |
| one node's connections at 20 kB/s, or its responses at 1 kB/s | 0 | none |
| SIGSTOP for 12 s | 0 | none |
| all nodes and 32 writers on one CPU | 0 | none |
| 8 Mbit/s for all traffic, 8 writers of 100 kB | 0 | none |

In the last run, 9 of the writers' 38 puts failed (8 of 47 before the fix), and one shard had no leader in the final `status`.

**Cost and limits.** One field in `HealthProbe` and one value of `DelayCause`. Detection takes over 5 s. The fault is not detected without a live peer,
or if only the responses to clients are lost (relays serve those). The final `status` showed the node as down; its log names the cause.

**Tests.** `TestNodeWhoseResponsesAreLostDoesNotLead`, which failed before the fix, and `TestOtherSilentConnectionsBlockNoNode` in `internal/node`.
`TestConnectionIsSilentUntilDataArrives` in `internal/transport`.

**Beside an unreachable node.** The first rule needed two reports, which a cluster of three cannot give while a node is down. The majority is now one of the peers
that answer probes, even of one: no third node could then relay around the link. If that link loses the responses in both directions, both nodes are blocked and fail `/readyz`,
and no leadership moves. `TestNodeWhoseResponsesAreLostDoesNotLeadBesideAnUnreachableNode` failed before.
The line of 951f97ec closed that limit independently, with [a majority of the live peers](failure-detection.md).
