# Aborts on an exhausted disk used its reserve

**Found by** the developers, by [reasoning about full disks](full-disk.md).

**How it showed.** The abort of a write that got `ErrOverloaded` from an exhausted disk, or that timed out while a full disk paced it, was stored for the outcome retention, an hour by default.

**Cause.** Only an abort after `ErrDiskFull` set `ExpiresAtHorizon`, and the coordinator cannot tell this `ErrOverloaded` from another.

**Fix.** It need not: the abort after any overload or timeout expires at the horizon. Until the outcome horizon, a missing primary record proves the abort, so `Status`, `Resolve`, `Abort`
and a repeated commit still report it. Only the abort after a failed condition holds more than that.

**Tests.** `TestAbortAfterAnExhaustedDiskExpiresAtTheHorizon` and `TestAbortAfterATimeoutExpiresAtTheHorizon`. They check the abort request, and measure no space.

**Cost.** After a recovery with data loss, the outcome of such a transaction can be `ErrTxnTooOld` instead of aborted.
