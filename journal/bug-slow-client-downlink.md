# A response that took over 5 s never arrived

**Found by** an independent tester (a model) of the clients.

**How it showed.** At 1 Mbit/s, `get` of 1 MB, `WaitAndClaim` of a 1 MB job and a cross-shard `txn` of 1 MB ran until their timeout of 40 s.
At 10 Mbit/s, 64 workers of one client claimed 42 or 199 jobs of 100 kB in 45 s, and a single worker 588.

**Cause.** The timeout of 5 s included the time of the response on the link, the time behind other responses, and the time of a request in
the buffers of a kernel or proxy. Each rerun transferred all bytes again. After 1 s, the shard also counted as unreachable, so the client
changed its delegate and repeated its forwarded requests.

**Fix.** `internal/router/link_delay.go`. A connection reports when it last received a part of a message, or an echo that shows that
the peer has read another frame. While an answer is late on such a connection, the router sends probes, which the node's reader answers in
order with the responses. A timeout is extended by the longest time for which data moved ahead of one probe. It is a maximum, not a sum,
so later traffic cannot keep an unanswered call alive. Resends, timestamps, relays and a delegate's limit of 6 s use the same delay.
A shard is not unreachable while its leader's link is transferring and no probe has passed.

**Attempts.**

- The first version had only the probes. `get` passed and the 64 workers claimed 468 and 600 jobs, but 128 workers with jobs of 500 kB still
  had over 300 timeouts. A leader holds the reads of a full connection, and probes overtake them. A call on a delayed link is therefore also extended
  while the leader answers earlier requests of its shard. No call with a timeout of 5 s then timed out.
- The first probe was refused by the node's main loop. If that loop hung, other responses would have extended calls forever.
- Rejected without a build: restarting timeouts at any received byte, which never detects a hung shard on a busy connection, and progress reports
  from the node, which cannot overtake the data in a proxy.

**Result.** `get` and `txn` take 8.2 s. The 64 workers claimed 568, 600 and 626 jobs. `WaitAndClaim` of 1 MB jobs took about 16.6 s each (6 of 6) in one run.
Another run claimed only 1 job in 3 attempts and 45 s, without a timeout of a call. For the cause, see [bug-buffered-upload-expires-locks.md](bug-buffered-upload-expires-locks.md).

**Cost.** An unanswered call fails after 5 s plus the delay of its connection. A router with a late answer sends up to two probes per second
on that connection. Each read within a frame reads the clock.

**Not changed.** A node's calls on a connection that its peer has dialed are not measured. Calls with a timeout below 600 ms, such as pins, start no probe.
The 128 workers claimed 70 jobs in 385 attempts (42 in 600 before). No read timed out or was resent, and the same entry examines the remaining attempts.

**Tests.** `internal/router/link_delay_test.go` and `internal/transport/transfer_progress_test.go`.
