# Workers in Python and Node.js

**Problem.** The only client in another language was a test script with a queue layout of its own. Nothing showed that the
documented layout suffices to share a queue with Go workers.

| question | options | choice and reason |
| --- | --- | --- |
| protocol | gRPC; HTTP/JSON | JSON, which needs no package and no generated code. |
| partition count | a parameter; a read in each claim; the stored count every 10 s | The last. The count only grows, so a stale one is valid, and an enqueue needs no read. |
| failed condition on a lease | read it, as Go does; report it lost | Report it. A call is repeated until it is answered, so no heartbeat has an unknown outcome. |
| `nextTxn` older than 10 s | try it; call `Begin` | `Begin`. A failed try costs three calls instead of two. |
| Node.js's clock in milliseconds | scan to its value; to the end of that millisecond | The end. A watch compares nanoseconds, and would fire for an entry that the scan omits. |

The test puts a proxy before each worker, which records its calls and drops every 23rd response. A killed node alone
rarely loses the response of a successful commit.

## A Node.js worker beside two Go workers on one key

Each increments the key by a read and a put. Three nodes on shared CPUs; an equal share is 100 of 300.

| the Node.js worker uses | all commits during its 100 | its attempts |
| --- | --- | --- |
| the retry token | 601 | 200 |
| that, and the key as the first attempt's `primary` | 557, 543, 572 | 200 |
| `waitForTurn` | 306, 300, 305 | 100 |
| the same, with everything on 2 CPUs | 364, 360, 366, 345 | 100 |

The retry token ends starvation, but gives half a share. Every first attempt fails, since it has no turn. The Go client learns that
from its read and queues at once. A gateway's caller learns it from a `Commit` whose abort must be recorded, and misses a round.

Reusing an old retry token would also skip that attempt, but its old ticket would pass every other waiter.
`waitForTurn` takes a fresh ticket, for one more timestamp request. The caller must know that the key is contended.
