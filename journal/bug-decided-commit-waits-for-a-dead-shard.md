# A repeated gateway `Commit` of a decided transaction returned `unavailable` while a secondary's shard was down

**Found by** an independent tester (a model) of the load control. With 60 callers that repeated reads of a shard without a quorum, 12 of 12 repeated commits
returned `unavailable` after up to 5 s, while `GetOutcome` returned the decision. The [earlier fix](bug-gateway-repeated-commit.md) covered only an idle gateway.

**Cause.** A commit waited at the fullest window of its participants before it asked the primary, and the window of an unavailable shard stays full. The gateway's
`callGate` had the same mistake: once full, it refused a commit above 4 KiB for a silent secondary or for a lock on one of its keys, although a decided commit needs neither.

**Fix.** A resumed commit that would wait at any window but the primary's first asks the primary, and skips the windows and probes after a decision. The gateway asks the primary
before it refuses a commit. In the tester's scenario, all 12 repetitions then returned the decision, in 1 to 6 ms. Asking during the wait was not built: the window would retain the
mutations of commits that have been answered and have returned their memory.

A repeated `Commit` of the Go client goes to the primary without a window, and needed no change. It still waits for the `Finalize` of an unavailable secondary to fail before it reports
the outcome (`TestRepeatedCommitOfItsOwnCoordinatorWaitsForNoWindow`).

**Cost.** One `GetStatus` for each gateway commit that meets such a full window, and for each that the gate would refuse. The latter holds its memory for that round trip. Not measured.

**Tests.** `TestRepeatedCommitSkipsTheWindowOfASecondaryOnceDecided` in `internal/coordinator` failed with `expected: []string{"getstatus@1"}, actual: []string(nil)`.
`TestRepeatedCommitPassesAFullCallGateOnceDecided` in `internal/gateway` failed with `unavailable: txn ... has locked a key of the call for 531ms, and the gateway has no memory for another call that waits`.
