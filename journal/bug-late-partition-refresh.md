# A new partition was served after 19 s

**Found by** an independent tester (a model) of the clients, and another of recorded histories.

**How it showed.** A worker that began to wait 9 s after its last refresh claimed a job in a new partition 10 s later.

**Cause.** The refresher of waiting workers started its own interval. It also used the client of the latest waiter, even after that was closed, and a failed refresh added 10 s.

**Fix.** Claims and waiters share one expiry time, 9 s after the start of the last refresh. The refresher uses a client that has a waiter. After a failure, the next
refresh follows after as long as the failure took. The example workers end each `Wait` when their count expires.

**Test.** `TestPartitionsAreFound`, subtest "late waiter"; `TestRefreshSurvivesClosedClientOfAnotherWaiter`.
