# Nodes cannot connect at a round trip above 2 s (open)

**Found by** an independent tester (a model) of [the elections at such a distance](bug-no-leader-at-a-round-trip-of-seconds.md), who delayed every packet between real processes.

**How it shows.** At 2.5 s no group has a leader, also 120 s after a restart. At 1.5 s all have one. The manual had just raised its promise from 1 s to 3 s, on the evidence of tests without the transport.

**Cause.** A dial has 2 s, a connection closes after 2 s without an acknowledgment, and the two round trips of a TLS handshake have 5 s.

**Why it is open.** The first two limits keep TCP's backoff from prolonging a healed partition, so raising them would slow a common recovery for a rare distance.
A fix must derive all three from a peer's round trip, which is unknown before the first connection. The manual now states the limit. The previous release promised 1 s, which holds.

**Failed attempt.** A build with 10 s, 10 s and 15 s for these limits ran once on three processes, with every packet delayed to a round trip of 3 s. The nodes connected and elected leaders, but no read or write succeeded in 3 minutes, and the terms rose to 13.
Nodes demoted live voters, called themselves slow, and were blocked for lack of the oracle. The client found no metadata leader within its 5 s, and `status` gave up after 4.5 s.
The transport is thus only the first of several limits, which include the 2.8 s of a demotion. A change of it alone would pass the test below and end no outage, so none was made.

**Test.** `TestNodesConnectAtARoundTripOfThreeSeconds` is an expected failure. It shows only the handshake's limit, since the others need a delay below TCP.
