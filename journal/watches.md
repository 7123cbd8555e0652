# Watches

Problem: a worker's visible wait is from the enqueue to the claim. With 5,000 workers that polled once a second, its median
was 519 ms, and the polls cost 1.7 server cores.

Unless stated otherwise, figures are from 3 nodes with 16 shards on 9 CPUs and a generator on 3, while other work loaded the
machine's other 20 CPUs and its disk. The floor of a wake-up is half a round trip for the event plus one claim: a timestamp,
a scan, a read and two replicated writes.

## A condition instead of an event

The first design registered a watch atomically with a scan, and fired it at every later commit, unlock, end of a reservation,
step-down or disconnect. It was not built, for three reasons:

- Every successful claim would register a watch and then withdraw it.
- Every leader change would wake all waiters of the shard, each for a transaction.
- The gateway would have to keep state between a scan and a wait.

Its motive was that comparing timestamps later misses an insert that a `SkipLocked` scan skipped and that commits below the
snapshot. But a worker needs no comparison. It waits for a state, "the range has a free entry", which the leader can check
at any time. A plain reader waits for another state, "the range has a version above my snapshot", which validation already
checks. With both, a watch can be added late, twice or on another leader, and all recovery is "add everything again".
The price is one more request when a worker becomes idle, and a spurious return if a plain watch is added below the safe point.

## One long poll per client and shard

A request per watch under the usual rules is answered `BLOCKED` every 500 ms: 60,000 requests per second for 30,000 workers.
The router also pings a leader that holds a call for 100 ms, and a parked request keeps the 10 ms sweeper running. So watches share a session with
one poll of 2 s, which `Router.Poll` sends without pings. A session has no retransmission: a gap or a timeout opens a new one.

| `bench wakeup --rate 0` | server cores |
| --- | --- |
| 1 worker | 0.130, 0.138; 0.075 on an earlier commit |
| 30,000 workers on 30,000 queues, 1 client | 0.140, 0.132; 0.092 on that commit |
| the same over 100 clients | 0.257 |

The cost is per session, not per watch: about 0.12 cores for these 1,600 sessions. A longer poll would lower it, but a leader that dies without closing
its connections already delays an otherwise idle client by up to 3 s.

Without watches, a decision and the end of a reservation each test one integer. `bench jobqueue --workers 1024` on an idle machine with 32 CPUs, alternately:
62,117, 77,326 and 78,376 txn/s before watches (the first with stolen CPU time), and 74,410, 77,179 and 76,884 with them.

## Delayed jobs

| option | problem |
| --- | --- |
| Each worker reads the first future entry and sets a timer. | All workers of a queue act twice for each delayed job. |
| One worker per process waits for the others. | A burst wakes one worker per round trip. |
| A worker holds the offer of a future entry. | Needs acknowledgements and cascading releases, in every language's worker. |
| **The leader reads the time in the key.** | The server knows one key convention. |

These were compared by reasoning only. The leader uses the waiter's clock, so it wakes no worker whose scan would find the job not yet due.
The clock travels in each poll and not in the watch, which may be sent again seconds later. Preferring the waiter with the
highest clock was rejected: one that never claims would get every offer.

## One waiter per entry

An offer only suppresses further wake-ups for 500 ms. If it reserved the entry, the waiter would need a token in its scan.

| `bench wakeup` | p50 in ms | p99 in ms | claim attempts per job |
| --- | --- | --- | ---: |
| `--workers 5000 --rate 50`, three runs | 4.6, 4.0, 3.8 | 9.2, 8.5, 8.9 | 1 |
| the same before the change of the next section, two runs | 6.6, 4.8 | 23.2, 12.5 | 1 |
| `--workers 1000 --tenants 1 --clients 100 --rate 5` | 3.6 | 6.9 | 1 |

Attempts leave out the one that each call makes before it waits. These runs use 1.5 to 1.6 server cores for only 150 transactions per second, which looked like
a cost of watches. It is the cost of unbatched work on that machine: the first release used 1.64 cores for `bench jobqueue --rate 150`.

A review found a race. Workers A and B are woken for entries 1 and 2. B takes entry 1, and A's snapshot lacks entry 2, which then waits for its offer
to expire. An empty scan now repeats one offer of its range. The script `watch_entries` reproduces the race, but runs of 5 s at 300 to 3,000 jobs per second
never showed a 500 ms wait without the fix, since the next job's worker takes the entry. It matters for the last job of a burst.

## A collapse that watches exposed

With 1,000 workers on one queue and 3,000 jobs per second, some runs had a median of 5 to 11 ms and others of 170 to 240 ms, with half seconds of 200 jobs per second.
The wrong guesses were the race above, the load control and a lost wake-up, since the maximum was close to the poll's 2 s. A profile showed that two thirds of the
time in scans was under `wakeWaiters`. A `SkipLocked` scan that found nothing waited for a finalized put to be applied. Woken workers arrive just then, so all
of them waited for the same put, all scanned again past the entries in flight, one won, and the rest waited for the next.

The scan now returns such puts from their locks, as point reads already did. A watched `Finalize` then needs no log entry of its own either.
On an idle machine with 12 server CPUs and 4 for the generator, alternately, with the three workloads in this order on one cluster:

| | before | after |
| --- | --- | --- |
| `wakeup --workers 5000 --rate 50`, p50 and p99 in ms | 3.5 and 4.8; 3.3 and 4.3; 3.9 and 5.1 | 3.0 and 4.0; 3.5 and 5.3; 3.2 and 4.7 |
| `wakeup --workers 1000 --tenants 1 --rate 5000` | 230 and 367; 194 and 422; 844 and 963 | 6.7 and 13.6; 7.2 and 13.8; 7.4 and 14.6 |
| `jobqueue --workers 1024`, txn/s over 8 s | 51,708; 48,975; 44,818 | 64,988; 65,311; 60,054 |

That commit, d6bbfc5, also removed the throttle of large scans by mistake, which 7c86b71 restored. A second series had the throttle on neither side:

| | before | after |
| --- | --- | --- |
| `wakeup --workers 5000 --rate 50` | 3.5 and 5.6; 3.8 and 5.6; 3.3 and 5.2 | 3.8 and 5.1; 3.4 and 4.7; 3.2 and 4.2 |
| `wakeup --workers 1000 --tenants 1 --rate 5000` | 782 and 889; 164 and 303; 293 and 684 | **230 and 289**; 6.9 and 11.3; 6.3 and 10.5 |
| `jobqueue --workers 1024` | 40,493; 34,563; 57,478 | 49,865; 65,841; 70,235 |

So one run of six still built a backlog at 5,000 jobs per second on one partition. It was not profiled. A scan still steps over every entry in flight, so
its cost rises once all workers are busy.

## Checks

In the simulator, each client has a worker and a monitor that act only when a watch fires. Workers also ignore wake-ups, cancel waits, roll back and abandon claims.
Within 10 s after the recovery, the queue must be empty and every monitor must know it. Seeds 810,000 to 811,499 pass, with 15,660 found jobs.

| removed rule | failing seeds of 100 |
| --- | ---: |
| opening a new session after a failure | 86 |
| the timer for a delayed entry | 30 |
| passing on an expired offer | 17 |
| the check for earlier changes when a watch is added | 7 |
| the notification at the end of a reservation | 0 |
| the notification at an abort | 0 |

The simulator misses the last two, presumably because each of its claims follows an offer, whose expiry examines the range again. The script `watch_entries` fails for both.

The first form of the check failed on one seed of 300. All three nodes that a client knew had been lost for good within 3 s, so it could reach no node at all.
The check now exempts such a client, as the simulator already did for its operator.

The scenario `wakeup` passed on seeds 1 and 2 with 1,610 claims, 499 abandoned claims, 14 partitions, 7 node kills and 2 kills of the whole cluster.

## Round trips above the session timeout

Above a round trip of 500 ms, a session expires between two polls, and the client opens a new one each time. That was suspected to make `Wait` fail.
In the simulator, with one seed, none of 300 waits for an entry failed at round trips of 0.4 to 1.2 s, of the client alone or of all links. Half of them
expired, and half fired. At 1 s, a watch fired up to 3.5 s after the commit, and a confirmation took up to 4.0 s of the 5 s that a gateway `Wait` allows. Nothing was changed.
