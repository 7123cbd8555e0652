# The recount made `GetCounts` conflict, and fail beside an unrelated outage

**Found by** an independent tester (a model) of [the recount](bug-first-version-duplicate-count.md), as two regressions of it.

**How it showed.** With no other user, `Begin`, `GetCounts`, `Enqueue`, `Commit` conflicted once per tenant. While an unrelated shard was down,
8 of 8 calls reached a timeout of 3 s, where the release answered within 8 ms.

**Cause.** The caller's transaction read the marker key that its own recount then wrote. Each tenant's recount repeated the scan of all shards, and
`GetCounts` waited for it until its context ended.

**Fix.** The `Queue` remembers each tenant's excess, and the caller reads the marker only if that is positive, where the counter changes anyway.
No recount starts before the scan has succeeded. A wait for either takes at most half of the caller's remaining time, and then yields the stored counters.

That first fix had a gap, which a second independent tester (a model) found: one `View` of 214 tenants halved its remaining time 214 times, and timed out. Each wait
is now followed by a pause of three times its duration, in which the `Queue` starts recounts without waiting for them.

**Cost.** A `Queue` keeps about 150 bytes (an estimate) per tenant that it has counted. If a tenant's ready index is down and its counters are not, its first
call is still delayed, by up to 5 s.

**Tests.** `TestRecountCausesNoConflictOfItsCaller` failed with `transaction conflict on key "{c0:acme}e"`, and
`TestCountsNeedOnlyTheShardsOfTheirCounters` with `context deadline exceeded`. I had also made the earlier tests of the recount wait for the scan first. The second tester
showed with a mutant that this weakened them, so they are as before, and `GetCounts` waits for the scan during its first 5 s.
