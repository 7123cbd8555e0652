# An outdated `backup` or `restore` opened over 1,000 connections per second

**Found by** an independent tester (a model) of the operator's tools.

**Cause.** The loop assumed that a failed attempt takes seconds, but a refusal of the version is immediate. The deadline then cut off the last attempt, which hid the cause.

**Fix.** Attempts start at least 5 s apart, and a timeout between two reports the last. The released binary keeps the bug, so upgrade scheduled backups before `upgrade finalize`.

**Test.** `TestTransferThatIsRefusedAsOutdatedWaitsBetweenAttempts`.
