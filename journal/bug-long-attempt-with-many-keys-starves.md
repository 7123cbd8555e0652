# A long attempt with over 256 keys never renewed its turn

- Found by an independent tester (a model) of the core, in the fix of [unrelated renewals](bug-unrelated-transaction-renews-a-turn.md): none of 12 attempts of 13 s with 301 keys committed.
- Cause: the whole key space was appended as range 257 instead of replacing the others, and leaders refuse more than 256. A renewal has no response, so nobody saw that.
- Fix: the whole key space replaces the ranges.
- Test: `TestLongAttemptWithManyKeysCommits`. Before the fix, from 257 keys on: `no commit in 14 attempts`.
