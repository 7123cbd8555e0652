# One large transaction deposed the leaders of other shards

**Found by** an independent tester (a model) of scale, with a transaction of 10 MB on 3 nodes whose uplinks had 50 Mbit/s.

**Symptom.** 8 to 15 elections. At 10 Mbit/s, the transaction never committed, and nothing else did until its deadline.

**Cause.** A connection was one FIFO, so the heartbeats of all groups waited behind the entry. The long round trips also made its leader pass
for slow. The router resent the prewrite, which was proposed again, and after 5 s the client reran the transaction.

**Fix.** Heartbeats precede a connection's backlog, in which the groups take turns, and a large frame is sent in fragments. `TCP_NOTSENT_LOWAT`
keeps that backlog out of the kernel. The leader merges a resent prewrite with its proposal, and answers `QUEUED` while the entry's size explains
the wait. [bug-overload-outlasts-its-cause.md](bug-overload-outlasts-its-cause.md) has the change to slow-node detection.

The transaction now commits at its first attempt without an election: in 3.4 s at 50 Mbit/s, and spread over all shards in 9.1 s at 10 Mbit/s.
Without the changes to the shard's leader, the latter still failed 9 attempts in 60 s. On one shard at 10 Mbit/s, the entry outlasted the 10 s for which a lone
backlog counts as load, and caused 6 elections. That time now starts only 20 s after a bulk load.

**Cost.** A backlog is copied once more, and written in pieces of 48 KiB; the effect on throughput was not measured. If a majority hangs during a large
entry but answers heartbeats, the requests behind it time out after up to a minute instead of 5 s.

**Limits.** Writes to the same shard wait for the entry. The requests of one connection keep their order, because the router takes an overtaken one for lost.

**Tests.** `TestLargeEntryDelaysNoOtherGroup` and the rest of `internal/transport/streams_test.go`; `TestCopyOfAProposedPrewriteIsNotProposedAgain` and
`TestRequestsAreKeptAliveOnlyWhileALargeEntryIsInTransit` in `internal/shard`.

**Checked again.** An entry of 10 MiB is one message, and occupies a link of 50 Mbit/s for longer than the election timeout. On 3 processes behind proxies of that rate, 6 of 6 such
transactions on one shard committed at their first attempt, and that shard had no election. `TestLargestEntryCommitsOnLinksOfFiftyMegabits` requires only the commit, since a busy machine causes elections of its own.
