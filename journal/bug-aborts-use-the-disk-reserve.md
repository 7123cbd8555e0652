# Aborts on an exhausted disk use its reserve (open)

**Found by** the developers, by [reasoning about full disks](full-disk.md).

**How it shows.** The abort of a write that got `ErrOverloaded` from an exhausted disk is stored for the outcome retention, an hour by default. The test checks the abort request, and measures no space.

**Cause.** Only an abort after `ErrDiskFull` sets `ExpiresAtHorizon`. The coordinator cannot tell this `ErrOverloaded` from another.

**Test.** `TestAbortAfterAnExhaustedDiskExpiresAtTheHorizon` is an expected failure.
