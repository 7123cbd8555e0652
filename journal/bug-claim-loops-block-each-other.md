# Transactions that claimed until `ErrEmpty` blocked each other

**Found by** an independent tester (a model) of [the confirmation of reservations](reservation-confirmation.md), which had caused it. No release had it.

**How it showed.** Two workers each called `Claim` twice in one `Update`. The second call took over 500 ms instead of 10, and one transaction then conflicted. With 16 workers it took up to 2.1 s.

**Cause.** Each repeated scan also returned the entries that the transaction had taken, and replaced their reservations by unconfirmed ones with a new ID. The scans were at most 32 ms apart and a confirmation follows after 50 ms,
so none matched, and each worker waited for the other's.

**Fix.** A scan keeps a reservation that its owner already has. A confirmation counts if its page is not older than the reservation.

**Test.** `TestRepeatedScanOfAnOwnerKeepsItsConfirmation` failed before.
