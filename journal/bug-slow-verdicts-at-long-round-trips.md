# Equally distant nodes judged themselves slow

- Found in a run on real processes at a round trip of 1 s. In the simulator, at 750 ms to 1 s, the nodes judged themselves slow after the round trip rose,
  and after restarts, with 7 to 16 elections in the next minute. A cluster without such an event had none.
- Causes: a node compared its round trip with reports that were sent before its peers had measured any, and confirmed the result in 3 ticks, less than a report takes to arrive.
  A peer counted as unreachable before its first response could return. At 1 s, a restarted node also counted as blocked before its search could find the oracle.
- Fix: a node without a measured round trip is no reference. The confirmation is longer by the round trip to the median peer, at most 1 s, and the oracle's timeout by three of them.
  A peer's first response may take 2 s.
- Cost: a node whose round trips take 100 ms or more is judged slow that much later.
- Not changed: a sudden rise by 750 ms is a silence on all links, which followers cannot tell from a lost leader.
- A sudden rise still caused a verdict in 8 of 200 runs: `round trips to most of its peers took 726ms, against a reference of 3ms from its peers`, also at 300 ms.
  A probe in transit measures half of the rise a whole round trip before a peer's report of it can arrive, and the confirmation used the latest round trip, which was that half, or 0 for silent peers.
  It now uses the age of the median peer's report, taken from the latest answered probe, plus up to two ticks and at most 1.4 s. All runs of 250 seeds pass.
- Failed attempts: counting the round trips of unreachable peers only delayed the verdict. The age alone left 5 of 600 runs. A response to a probe of the node's previous process made the age negative.
- Tests: `TestNoNodeIsSlowAtAUniformLongRoundTrip`, `TestNoNodeIsSlowAfterASuddenRiseOfAllRoundTrips`.
