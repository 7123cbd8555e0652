# `Claim` returned `ErrEmpty` for 500 ms after a node's pause

**Found by** an independent tester (a model) of the clients, in 4 of 24,183 sequential claims under faults.

**Cause.** A lightly loaded client sends its scans through a delegate. If that node pauses, the client repeats the scan through another, and ends its transaction.
The first node forwards its copy when it resumes. The leader then reserves the next jobs for a transaction that has ended, and nobody releases them. A relay between
a delegate and a leader has the same effect. A build that logged each expired reservation with its owner's requests showed both. The first guess, a lost response, was wrong:
the repeated scan has the same owner, and returns the same entries.

**Fix.** The router reports that it has resent a request, and a delegate passes that on as `ScanResponse.is_resent`. When such a transaction ends, it sends the shard a release without keys and waits for
it, as for other releases. The leader then ends all reservations of that owner, and its later scans reserve nothing. That is safe, because reservations are advisory. A leader remembers the latest
1,024 such owners, so the length of the pause does not matter. Nodes and clients of c4ec086 ignore both signals.

**Rejected by reasoning.**
- Sending these scans directly. Every worker would connect to every node, which [collapsed a large fleet](many-clients.md).
- Remembering every owner. That takes memory for each claim, and covers only short pauses.

**Measured.** 8 sequential models on 3 nodes, with a pause, a reset or a stall about once a second:

| build | claims | wrong `ErrEmpty` | older job passed |
| --- | --- | --- | --- |
| before | 18,327 | 20 | 162 |
| without `is_resent`, two runs | 26,326 | 2 | 10 |
| after | 44,856 | 1 | 4 |

**Tests.** `TestScanOfAnEndedOwnerHidesNoEntry` and `TestTransactionEndsItsOwnerAfterItsDelegateHasResentAScan` failed before. `TestTransactionEndsItsOwnerAfterAResentScan` and
`TestNotifyOnResendReportsOnlyTheSecondCopy` cover the client and the router.

**Cost.** One round trip at the end of a transaction whose scan was resent, as after a failover. Up to 8 KiB for each leader.

## Second fix

The late copy still reserved its entries if the shard's leader had changed since the transaction ended, if the scan had failed, or if the release was lost.

- `ErrEmpty` now needs [a confirmed reservation](reservation-confirmation.md), which covers all of these.
- A leader reserves nothing for a transaction that began before its term, since an earlier leader may have got its release. That needs no replicated list. It declines an early scan with such a timestamp,
  which costs a client one round trip after a change of leader. Two claims that span the change can get the same job, and one conflicts, as with a lost reservation.
- A gateway `Scan` that was resent and then failed ended the owner, which all calls of its transaction share. Their reservations ended, and later ones were not made. It now releases only its own keys.

A first version missed that the second claim of a transaction starts behind the entry of the first, and so behind the skipped one. The repeated scan now starts at the head.

**Tests.** `TestLateScanHidesNoEntryAtTheNextLeader`, `TestReservationWithoutAnOwnerCausesNoErrEmpty`, `TestLaterClaimOfATransactionReturnsToAJobThatHasNoOwner` and
`TestFailedCallOfAResumedTransactionReleasesOnlyItsOwnKeys` failed before. The fault run above was not repeated.

**What remains.** If the scan has failed or the release is lost, claims can take later jobs before the reserved one for 500 ms (`TestClaimPassesNoJobWhoseReservationHasNoOwner`, an expected failure). The entry
looks like that of a concurrent claim.

## Attempt at the remaining case, undone

An independent reviewer (a model) had found no proof for it. So a claim whose page had skipped an unconfirmed reservation kept its own entry, and scanned again until a page had skipped none.
That serialized the claims of a partition, so a second variant also confirmed each reservation at once. It passed the test above. Two alternating runs each, with clients and nodes on 3 CPUs:

| variant | `bench jobqueue --tenants 1 --workers 64 --abandon 0`, txn/s | claims/s of 8 Go workers beside one resumed transaction, as of the gateway, that holds each job for 100 ms |
| --- | --- | --- |
| unchanged | 3,218; 3,101 | 620; 713 |
| waits | 1,804; 1,793 | not run |
| waits, and confirms at once | 3,091; 2,753 | 76; 78 |

The first column would be an acceptable cost. The attempt was undone for two new bugs, which take no fault and so are worse than this one:

- Beside a gateway worker's open claim, a `Claim` blocked for 500 ms and then took the same job, although another was free. Concurrent claims must get different jobs.
- The slowest worker set the pace of all others in its partition.

A flag in the request could exempt the gateway and the previous release from the wait (reasoned). Their late copies would then remain, and one Go client on a slow link would still hold up every claim, by up to 500 ms.
No variant can avoid that: until a confirmation arrives, a leader has the same messages from a live, distant owner as from one that has ended. A claim that keeps the order in the second case must also wait in the first.
Waiting only for reservations that are 100 ms old would shorten the wrong order, but not remove it, and has both new bugs.
