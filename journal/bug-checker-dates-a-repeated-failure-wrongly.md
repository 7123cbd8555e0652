# The history checker dated a repeated condition failure wrongly

**Found by** a failure of `TestGrowthHistory` in the CI of the [unreleased features](unreleased-features.md), whose journal analyzed the history. The released checker has the same code.

**Symptom.** The checker reported "a condition or add failed, but was possible", although the store was right.

**Cause.** A worker repeats a `Commit` that has failed its condition, and gets the stored error, as documented. The checker took that for a second evaluation, which is wrong if another
transaction has written the expected value in between.

**Fix.** The repetition must return exactly the first error, which is checked against the history as before. That is stricter: any transient error used to pass.

**Test.** None reproduces it, because the write must fall within about a millisecond. 32 runs of `TestGrowthHistory` had not shown it either.
