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
`TestSlowTermsDoNotRepeatTheRequestToTheOracle` had failed with 2 requests, expected 1. A longer timeout of `Open` was not tried.

**One-CPU nodes with 500 clients.** Three such nodes recovered within seconds from a pause of 3 s, at 4,000 and 8,000 txn/s. At 9,000, a pause of 6 s of one node left them overloaded for about 30 s.
That node [led nothing](../docs/replication.md#slow-nodes-and-links) for 25 s, and two nodes do not sustain that rate. Latency fell once it led again, until the next node that was judged slow. No feedback loop was found.

**Test.** `TestThousandsOfClientsOpenOnTwoCPUs` is an expected failure.
