# `ListIndex` omitted the jobs of a program with more partitions

**Found by** an independent tester (a model) of leads.

**How it showed.** A `Queue` with 2 partitions counted 100 jobs of a producer with 8, and could list 20 to 28 of them.

**Cause.** `ListIndex` used only the configured count.

**Fix.** Like `Claim`, it includes the stored partitions that equal its argument modulo that count, and merges them in time order.

**Not changed.** `LocateEntry` reads nothing, and an `Entry` does not say which count its producer had. It is right if that count is a multiple of the caller's, and its comment now says so.

**Test.** `TestListIndexIncludesThePartitionsOfAHigherCount` failed before.

**Cost.** A listing of the `Ready` index reads the stored count, and so needs its shard.
