# `recover` trusts a process whose restore nothing shows (open)

**Found by** an audit (a model) of a limit in [recover-verdict.md](recover-verdict.md). It is shown only by a test.

**Symptom.** A and B commit while C lags. A is lost, B is restored with its memory, and C restarts. The group elects no leader. With C truthfully confirmed, the plan is lossless and lacks the write.

**Cause.** B is still trusted. The limit is wider than [an election's](bug-restored-follower-elects-a-lagging-leader.md): only peers notice a clock that continues from the snapshot, and C has forgotten B's clock in its restart.
So a restore of any age passes. The documents had stated 100 ms, and are corrected. A clock that jumps by 2 s and a new generation of the virtual machine are still noticed.

**Attempt, undone.** With every survivor in need of a confirmation, 21 tests of `internal/node` with `Recover` in their names failed. It refuses the documented `recover --lost` of the previous release, and detects nothing:
B and C hold the same bytes as in a run without the write and the restore, so only the operator can know.

**Left to try.** Ask for the confirmation of trusted nodes only where the proof needs a confirmed one too. `status` and the refusal would have to name them.

**Test.** `TestRecoveryCountsNoFollowerWhoseRestoreNoClockShows`, with two expected failures and two detected restores.
