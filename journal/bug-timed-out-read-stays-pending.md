# A timed-out read stayed pending until its transaction ended

- Found by reading the code.
- Cause: the caller stopped waiting, but only the end of the transaction cancelled its requests. Behind a lock, each timed-out `Get` of an open transaction kept being
  repeated. One that waited for a window was sent afterward.
- Fix: `CancelFetch` cancels the requests of a read or scan whose context has ended, and a round that has not been sent yet ends when its wait does. The transaction stays usable.
- Test: `TestCancelFetchEndsThePendingRequest`, `TestCancelledFetchSendsNothingAfterItsWaitForAWindow`.
