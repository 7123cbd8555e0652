# The Node.js and Python pools failed in ordinary programs

**Found by** an independent tester (a model), who followed public bug reports of other queues. Each fault has a test in its package.

| symptom | cause | fix |
| --- | --- | --- |
| 16 synchronous Node.js handlers of a tenth of the lease each ran 48 times, and all 16 jobs died. | One turn of the event loop started all handlers, so no heartbeat or completion left for 1.6 leases. | After a tenth of a lease, the next start waits for a heartbeat. A job whose lease was lost meanwhile is released, not started. |
| A Python pool in a thread renewed one lease indefinitely, and ran nothing. | `ThreadPoolExecutor` refuses work once the main thread has ended. | Plain threads, started before the first claim. |
| One HTTP 429 of a proxy ended both pools. | Any status below 500 was final. | 408 and 429 are `unavailable`. |
| One tenant above its quota delayed the enqueues of the others by a median of over 1 s. | Its retries held all 32 batches of the Node.js producer. | Tenants with refused items use a second set of batches. |
| A delayed copy of an empty claim could cost a job its only attempt. | The pools took a new request ID for each poll. | They keep it until a response has jobs or asks for a new one. |

**Rejected (reasoning).** One `setImmediate` between handlers: a heartbeat needs several iterations, and each would last as long as a handler. A set of batches per throttled tenant: a quota on the credential throttles every tenant, so connections would have no bound.
