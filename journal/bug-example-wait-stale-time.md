# The example workers missed jobs for 7 s after a node stopped

**Found by** an independent tester (a model) of the clients.

**How it showed.** A worker repeated its `Wait` on the next node, and new jobs were not due for it.

**Cause.** The repeated request had the `nowNs` of the first attempt.

**Fix.** The workers build the request for each attempt.

**Test.** `TestExampleWorkersRepeatWaitWithTheCurrentTime`.
