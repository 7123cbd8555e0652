# The oldest `Update` starved beside producers that inherited its priority

**Found by** an independent tester (a model) of the transaction core.

**How it showed.** Producers put a job and added to a counter. An `Update` that read the counter, scanned the jobs and rewrote the counter needed 29 to 66 attempts, or reached its deadline.

**Cause.** Its scan waited for a producer's lock. That producer inherited the priority, passed the entry and changed the counter. The conflict thus never named a key of the range, so the range was never acquired.
Under snapshot isolation, no read was ever acquired.

**Fix.** After a conflict on a key that it held, a transaction also acquires what it has read and scanned, under either isolation. The producers then wait before they lock anything there.

**Failed attempt.** Acquiring every scanned range after each such conflict also took unrelated ranges from workers at a queue's head. If a range that is not yet held contains the key, only that one is added.

**Cost.** A holder that has merely outlasted its timeout acquires its ranges too.

**Tests.** The second and third case of `test/sim/testdata/contention/reruns`.
