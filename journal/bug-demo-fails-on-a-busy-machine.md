# `primakv demo` failed on a busy machine

**Found by** a run of CI, in `TestDemo`. The test was then made sequential, which a review of the [replaced tests](review-of-replaced-tests.md) rejected.

**How it showed.** On one CPU beside 24 busy loops, with `GOMAXPROCS=8`, thousands of transactions failed with "timeout before a worker was available". The verification then ended with "context deadline exceeded".

**Cause.** The rate followed the number of CPUs, not their free time, so the backlog of the open loop grew beyond its timeout of 10 s. One timeout of 2 minutes also covered the whole demo.

**Fix.** The demo skips a transaction that it cannot start within 2 s of its schedule, and prints how many it skipped. A failover is shorter, so the latencies still include it, and a transaction that has started still fails after 10 s.
The 2 minutes cover only the start, since each later request has its own timeout. The same run now ends after 169 s, with no failure or violation.

**Rejected without a measurement.** Calibrating the rate at the start, which misses a later load. A closed loop, whose latencies would omit the failover.

**Cost.** On a busy machine, the latencies omit the skipped transactions. `primakv bench` skips none.

**Tests.** `TestOpenLoopWithMaxStartDelayFollowsASlowerStore` had 20,000 failures before. `TestMaxStartDelayHidesNoOutage` guards the other direction. `TestDemo` is parallel again.
