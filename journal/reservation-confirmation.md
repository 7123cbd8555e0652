# Only a confirmed reservation justifies `ErrEmpty`

**Problem.** A reservation is made by a request, and the network can deliver a request after its transaction has ended. [Telling the leader of that end](bug-late-scan-reserves-a-job.md)
depends on a message that can be lost. A leader cannot tell such a copy from the scan of a running claim.

**Choice.** The evidence comes from the owner that is alive, not from the one that has ended. A transaction that still holds reservations 50 ms after its scan confirms them, with an ID from the response.
A page reports that it has skipped an entry with an unconfirmed or expired reservation. `Claim`, `RequeueStalled` and `DeleteOldest` then scan again instead of returning `ErrEmpty`,
until each such reservation is confirmed, replaced by a lock, released or expired.

**Why that is enough.** A confirmation shows that the owner has received the page. That owner then knows the keys, releases them, and waits for the answer or the expiry before it returns. A late copy
has another ID than the confirmed one, so a late confirmation does not match it. A lost confirmation only makes the other claim wait for the expiry, after which the commits decide.

| other option (reasoned) | objection |
| --- | --- |
| Return a reserved entry if there is no other. | Each poller takes the job of a running claim, and all but one conflict. "Concurrent claims get different jobs" would be untrue. |
| Wait for every reservation. | Beside an open transaction, a claim blocks for 500 ms and then gets the same job. |
| Replicate the ended owners. | A log entry per resent scan, and its message can still be lost. |
| Let the leader hold the empty page. | It would change every `SkipLocked` scan, whose empty result promises nothing. |

**Cost.** An empty claim beside a concurrent one waits until that prewrites or confirms: about 50 ms at most, with scans 1 to 32 ms apart. A transaction that holds an entry for over 50 ms sends one more message.
The gateway and clients of c4ec086 confirm nothing, so a `Claim` waits up to 500 ms for their reservations. `WaitAndClaim` and the example workers are unchanged: they report no emptiness, and a watch fires at the expiry.
The fields are only sent, so they need no cluster version. A leader of c4ec086 sets neither.

Two alternating runs of 6 s each, on 4 shared CPUs: `bench jobqueue --tenants 1 --backlog 10 --workers 64`, in which half of the claims are empty, had 5,840 and 8,190 txn/s before, and 4,902 and 7,458 after.
With the default flags it had 11,634 and 11,879 before, and 14,015 and 15,423 after, which is presumably noise. The later build also had other fixes.

**Limits.** A client that dies after its confirmation hides the job for the rest of the documented 500 ms. An independent reviewer (a model) accepted the proof: the leader cannot tell it from an open transaction,
whose job a claim must skip (`TestReservationOfADeadClientCausesNoErrEmpty`, an expected failure). A client that [closes or is cancelled](bug-claim-misses-a-closed-or-cancelled-claim.md) releases its reservations first.
A `jobqueue.Txn` that calls the gateway [does not see the report](bug-claim-in-another-txn-ignores-unconfirmed-reservations.md).
