# A `SkipLocked` scan kept keys reserved that it had not returned

**Found by** an independent tester (a model) of the core.

**How it showed.** A transaction read six entries, then scanned them and stopped after the first. Another transaction's scan found none for 500 ms.

**Cause.** `Scan.Close` took a key's read flag to mean that an earlier scan had returned it.

**Fix.** A key has a flag of its own for that, also in a `View`.

**Test.** `TestScanReleasesAnUnreturnedKeyThatWasRead`.
