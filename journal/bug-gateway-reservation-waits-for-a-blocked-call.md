# One blocked scan made a gateway refuse all other large scans

**Found by** an independent tester (a model) of the gateway.

**How it showed.** At `--memory-limit 256MiB`, while one `Scan` waited for a lock, 48 of 48 scans of another range got `unavailable` after 5 s.

**Cause.** [The gate](bug-gateway-reads-for-a-dead-shard.md) lets blocked calls keep a quarter of the work budget. A reservation above the other three quarters waited for them, and all later
ones queued behind it. A repeated scan reserves 28 MiB, and the large tier had 24 MiB. A table of all reservations showed the same for large reads, commits and bodies, at every limit that it tried. It also showed two more causes:

- The quarter itself admitted one call of any size, which could then block while it held the whole budget.
- A repeated read kept its 28 to 64 MiB until its caller had received the response.

**Fix.** A reservation of any size is granted once the others hold at most that quarter. The quarter admits no call that exceeds it. A finished read returns the part that it has not used.

**Cost.** Beside a call that exceeds its tier, others may hold a quarter of that tier: 9 MiB for both budgets at the lowest limit. A commit that exceeds the quarter (about 500 kB at that limit, 8 MB from 2 GiB)
always takes the gate's round trip, and gets `unavailable` instead of waiting for a lasting lock.

**Tests.** `TestBlockedScanRefusesNoOtherScanAtTheLowestMemoryLimit` failed with `the gateway is overloaded: its calls in flight use their share of --memory-limit`. Its first version passed without the fix,
probably because a concurrent scan kept the blocked one out of the quarter. `TestEveryReservationFitsBesideBlockedCalls` failed with `at a limit of 256 MiB, 86 reservations wait for blocked calls`, and
`TestFinishedReadKeepsOnlyTheMemoryOfItsResult` with `a Scan waits until the caller of another has received its page`.
