# The example workers claimed with the time from before an outage

**Found by** an independent tester (a model) of the clients.

**How it showed.** After an outage of 33 s, a job ran 23 s past its deadline, under a lease that had already expired.

**Cause.** They read the clock once, before a `Scan` that is repeated without a limit.

**Fix.** They read it again just before the commit.

**Test.** `TestExampleWorkersReadTheClockAfterADelayedScan`.
