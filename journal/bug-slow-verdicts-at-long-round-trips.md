# Equally distant nodes judged themselves slow

- Found in a run on real processes at a round trip of 1 s. In the simulator, at 750 ms to 1 s, the nodes judged themselves slow after the round trip rose,
  and after restarts, with 7 to 16 elections in the next minute. A cluster without such an event had none.
- Causes: a node compared its round trip with reports that were sent before its peers had measured any, and confirmed the result in 3 ticks, less than a report takes to arrive.
  A peer counted as unreachable before its first response could return. At 1 s, a restarted node also counted as blocked before its search could find the oracle.
- Fix: a node without a measured round trip is no reference. The confirmation is longer by the round trip to the median peer, at most 1 s, and the oracle's timeout by three of them.
  A peer's first response may take 2 s.
- Cost: a node whose round trips take 100 ms or more is judged slow that much later.
- Not changed: a sudden rise by 750 ms is a silence on all links, which followers cannot tell from a lost leader.
- Open: in 1 of 60 seeds, a node still judges itself slow right after such a rise, probably because probes that were in transit measure it long before the peers can report it.
  Counting the round trips of unreachable peers for the confirmation only delayed that verdict. Expected failure: `TestNoNodeIsSlowAfterASuddenRiseOfAllRoundTrips`.
- Test: `TestNoNodeIsSlowAtAUniformLongRoundTrip`.
