# A second attempt of Update can read before its snapshot (open)

**Found by** [the history checker](recovery-verification.md).

**How it shows.** The rerun after a conflict gets a value that a concurrent commit has replaced before its start timestamp. It cannot commit that read, and runs again.

**Cause.** The first holder of spans [reads early](early-reads.md), like a first attempt, to save its queue a round trip.

**Test.** `TestSecondAttemptReadsItsSnapshot` is an expected failure.
