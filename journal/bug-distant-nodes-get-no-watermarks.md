# Nodes got no watermarks at a round trip of 1 s

- Found by reading the code, and reproduced in the simulator.
- Cause: a report timed out after 1 s, so its response, with the watermarks and the map, was always discarded. The shards of those nodes collected no garbage.
- Fix: the timeout is 1 s plus the latency of the metadata leader's latest answer. Pings, with a timeout of 5 s, measure that even while all reports time out.
- Rejected: a fixed, longer timeout. A new leader would get an older report, and wiped voters would be announced later.
- Test: `TestDistantNodesReceiveWatermarks`.
