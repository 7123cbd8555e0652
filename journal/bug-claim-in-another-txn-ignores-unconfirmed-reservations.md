# `Claim` in another `jobqueue.Txn` returned `ErrEmpty` beside a reservation without an owner (partly open)

**Found by** an independent reviewer (a model) of [the confirmation of reservations](reservation-confirmation.md).

**Cause.** Only the Go client's transaction knows that a page has skipped an unconfirmed reservation, and the queue found it only through `Unwrap` or a `BatchGet` of no keys.

**Fix.** The context of the head scan carries the same probe as that `BatchGet`. So the queue gets the report from any implementation whose `Scan` reaches the Go client with its context.

**Test.** `TestReservationWithoutAnOwnerCausesNoErrEmptyInAnotherTxn` failed before. There is no cost.

**What remains.** An implementation that calls the gateway, or replaces the context (`TestReservationWithoutAnOwnerCausesNoErrEmptyInARemoteTxn`, an expected failure). For 500 ms its scans have the same results
beside an open transaction, whose job it must skip, and beside the late copy of a scan. So it needs a further signal, or must wait. These options were reasoned, and not built:

| option | objection |
| --- | --- |
| A field in the gateway's `Scan` response, and an optional method of `Txn`. | The gateway cannot know that its caller has received a page, so it confirms nothing. Each poller would wait for its slower peers, and take their jobs after 500 ms. It also needs a confirmation call in the public API. |
| Scan again for 500 ms before each `ErrEmpty`. | One pass of `RequeueStalled` over the 1,024 partitions would take over 8 minutes. |
| A plain scan, to learn whether there is any entry. | It waits for prepared transactions, and makes the caller conflict with each enqueue. |
