# `GetCounts` returned the `ErrClosed` of another client

- Found by an independent tester (a model) of [the wait for the recount](bug-counts-do-not-wait-for-the-recount.md), which had caused it. Two clients shared a `Queue`, and the one that had started a recount was closed.
- Cause: each waiter returned the error of the shared recount, and `View` does not retry `ErrClosed`.
- Fix: that error becomes `ErrUnavailable`, as it does for the shared listing of the counters. The rerun starts a recount on its own client.
- Test: `TestRecountSurvivesClosedClientOfAnotherCaller` failed before the fix.
