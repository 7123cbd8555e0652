# Refusal by predicted waits, and a slow shard beside the common limit

**Problem.** On [the fleet](fleet-before-the-merge.md), at least 97% of a partition's failures were refusals long before the deadline. [Shedding](slow-shard.md) begins once a backlog has grown for half of the timeout,
and then fails that whole backlog. The aim was to refuse only a call that cannot start in time, and to let no slow shard hold the callers of the others.

## A slow shard held the other transactions (fixed)

In the model, 80 clients offered one shard four times its capacity, beside a light load on the others. Its reports lowered the limit that all new transactions pass, and its steps held those slots.
Once that queue was closed, only the slow shard still answered, so it stayed closed for seconds.

| option | transactions of healthy shards that waited; were refused, of about 110,000 |
| --- | --- |
| before | 20,231; 6,282 |
| A round that has heard from one shard also counts the latest report of another. Tried only with the policy below, which alone had 15,482; 1,713. | 15,232; 1,585. It also kept 1,000 clients from recovering after a burst. |
| Chosen: a shard whose round trip far exceeds the others' neither counts toward that limit nor holds its slots. | 0; 0 |

A client with a proxy measures no round trips to shards, and so does not get this fix.

## Refusal by predicted waits (built in ccdd0930, removed in de2c4495)

A queue refused on arrival if the waiters ahead needed longer than the deadline allows, at an optimistic rate of starts. That alone kept a lasting overload at the longest wait, gave all priorities equal shares,
and drained too slowly for `TestClusterRecoversFromABurstAlthoughLatencyCausesWork`. So a priority was still shed, but only once it had refused as much work as a full queue holds. That at most doubles the refusals.

| model, timeout of 4 s: refused calls | shedding by growth | prediction alone | prediction, then shedding |
| --- | ---: | ---: | ---: |
| 1.2 times a shard's capacity for 12 s | 5,741 | 0 | 0 |
| the same for 30 s | 54,008 | 25,255 | 25,255 |
| twice for 4 s | 33,626 | 7,276 | 7,276 |
| four times for 12 s | 354,218 | 325,716 | 354,800 |

The real runs were `bench jobqueue` on 3 nodes and 16 shards, on 4 CPUs of a machine with a load average of 40 to 230. A patch in the client paced the requests of one shard, whose demand was about 520 per second.
"After" has both changes, the policy in a slightly earlier form for the first two rows.

| case | before | after |
| --- | --- | --- |
| 2,000 txn/s, the shard at 300 per second for 20 s: failed | 1,592; 1,691; 1,700 | 2; 1; 2 |
| the shard at 140 per second for 30 s: failed | 8,929; 17,218; 16,515 | 5,791; 3,020; 6,300 |
| its busy workers at the peak, in the last pair | 1,300 | 7,700 |
| 28,000 txn/s offered to nodes on one CPU: completed jobs/s | 1,547; 1,507; 1,968; 1,136 | 1,800; 1,574; 1,729; 1,767 |
| 44,000 txn/s from a generator that lacks CPU: completed jobs/s | 0; 989; 3,890 | 0; 0; 7 |

**Why it was removed.** With its final form, the least successful of 4,000 clients in `TestOverloadKeepsTheCapacityAndSharesItEqually` completed 2 calls, where 3 are required. And the last row may be a regression.
That case is bistable in every build: three more runs gave 1,025, 0 and 8 before, 4,262, 685 and 2,169 with only the fix above, and 28, 2,885 and 3,611 with only the policy. It needs a quiet machine.

**Also open.** Many of the 7,700 workers did not wait for admission. In another run of that case, 96% of the reruns were those of `jobqueue` while its shared read of the partition counts was unfinished, and no refusal ends those.
