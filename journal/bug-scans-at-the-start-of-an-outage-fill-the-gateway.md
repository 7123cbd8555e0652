# Scans at the start of an outage filled a gateway's memory

**Found by** the developers, as [a limit of a fix](bug-gateway-calls-admitted-at-the-start-of-an-outage.md).

**How it showed.** 200 scans arrived just after a shard's last answer to a ping. At a memory limit of 1 GiB, a scan of an available shard was then refused as overloaded. The test runs the gateway's admission against a mock cluster.

**Cause.** The gate trusts an answer for a second, and an admitted scan kept its memory, or its position in the queue for memory, until its timeout.

**Fix.** A `Read` or `Scan` whose memory a check covers repeats that check every 250 ms, with an answer of at most that age. If it fails, the attempt is canceled and its memory released.
The call then waits like one that arrived during the outage, so an election does not fail it. The wait for memory is part of the attempt: otherwise the queued scans would take the released memory in turn.

**Cost.** The budget can still be full for about 1.5 s. A shard gets up to four pings per second from a gateway with such calls, and a ping that takes over a second repeats their attempts.

**Commits.** An admitted `Commit` keeps its memory until it ends: canceling it would abort a transaction that outlasts an election. So it must not be admitted once the outage has begun. A request that needs a check now waits for
a ping that starts after its arrival, and calls still share those pings. A leader answers a plain `Ping` until it notices the loss of its majority, so the gate asks a shard with an `InspectLock`, which a majority confirms.
That costs such a request two to four round trips, and its memory for up to a second at the start of an outage. Commits that are in progress at that moment keep theirs until they time out.

**Tests.** `TestScansAtTheStartOfAnOutageDelayNoOtherRead`, whose mock scan now ends with its context like a real one, and `TestCheckedReadIsRepeatedAfterAnElection`. Both failed before the fix.
So did `TestCommitsAtTheStartOfAnOutageHoldAPartOfTheBudget`. `TestLeaderWithoutAMajorityAnswersAPingButConfirmsNoShard` covers the confirmation.
