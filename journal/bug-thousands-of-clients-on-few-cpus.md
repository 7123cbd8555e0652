# 5,000 clients on few CPUs fail polls and `Open` (open)

**Found by** the scenario `polled-restart` ([ping-storms.md](ping-storms.md)).

**How it shows.** Each row is one run on a shared machine. The first three had 3 nodes and no restart.

| CPUs | background txn/s | failed `Open` calls | failed polls |
| ---: | ---: | ---: | ---: |
| 2 | 10,000 | 1,547 | 12,256 |
| 2 | 1,000 | 1,109 | 11,781 |
| 4 | 1,000 | 0 | 411 |
| 12, with 6 nodes and the fix below | 10,000 | 0 | 351 |

**Cause.** The demand exceeds the CPUs. Clients and nodes used about 3 CPUs on the third row, where the polls failed while 833 clients per second were connecting to every node;
so did those of the last row. The failures are timeouts: 2 s for a poll, and the documented 5 s of `Open`. The 8,077 failures of one earlier run would fit a host that withheld CPU time, which cannot be checked now.

**Fixed in part.** A new or direct client waited only 100 ms for the terms that confirm a timestamp, then discarded it and asked again, which doubled the requests to an overloaded oracle.
It now waits as long as before it suspects a leader. That delays a timestamp for as long while only the oracle's leader is reachable.
`TestSlowTermsDoNotRepeatTheRequestToTheOracle` had failed with 2 requests, expected 1.

**Failed attempts.** These runs had the test's command on 2 CPUs, which other processes could use too. The scenario's own processes used over 1.8 of them throughout.
The unchanged client also had one run without any failure, while the machine was less busy.

| client | failed `Open` calls | failed polls |
| --- | --- | --- |
| unchanged | 15, 146, 223, 178, 130, 38 | 3,791, 8,814, 3,000, 5,384, 5,933, 3,702 |
| fewer requests | 0, 5, 9, 203 | 2,830, 6,305, 8,018, 4,398 |
| fewer requests, and no restarts | 0, 0 | 3,846, 1,506 |
| the same, but `Open` keeps its 5 s | 0, 0, 51 | 2,147, 1,651, 5,513 |

- **Fewer requests.** A client asked for no terms, used a delegate after its first timestamp, sent its check for new nodes along with a request, and probed no connection for 1.8 s.
  That removed about 9,500 term requests and 2,400 direct reads of 2,500 clients, and did not help. Probes were at most 62 of their 7,700 dials.
- **No restarts.** Dials, handshakes, map requests and `Open` had timeouts of 30 s, and a second endpoint was asked only after 5 s. With the dial timeout of 2 s, 83 of 203 failed `Open` calls had reported
  a dial that timed out on loopback. Every `Open` then succeeded, but that breaks its documented 5 s, because a paused node also accepts connections. The polls still exceeded their own deadline of 2 s.
  Within 5 s, `Open` failed less often, but would always fail if its first endpoint did not respond.

**One-CPU nodes with 500 clients.** Three such nodes recovered within seconds from a pause of 3 s, at 4,000 and 8,000 txn/s. At 9,000, a pause of 6 s of one node left them overloaded for about 30 s.
That node [led nothing](../docs/replication.md#slow-nodes-and-links) for 25 s, and two nodes do not sustain that rate. Latency fell once it led again, until the next node that was judged slow. No feedback loop was found.

**Test.** `TestThousandsOfClientsOpenOnTwoCPUs` is an expected failure.
