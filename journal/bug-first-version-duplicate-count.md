# A duplicate job of the first version leaves a wrong counter

**Found by** the model that added the check for duplicate IDs, by reasoning.

**How it shows.** The first version accepted a second `Enqueue` of an ID. With an equal `ReadyAt` it left one entry and counted two, so the tenant's
ready count stays too high by one.

**Cause.** The second enqueue rewrote the same keys with the same values, so only the counter shows it.

**Fix.** The first `GetCounts` of a tenant with ready jobs counts its entries in one snapshot, and subtracts the difference from the counters on the condition that a marker key
is absent. The marker holds that excess, so a snapshot from before the correction gets the right answer too. Workers never recount.

**Cost.** One keys-only scan of the backlog per tenant. That first call waits up to 5 s, and returns the stored counters if the
scan is not done by then. The recount would hide a counting defect from the project's own checks, which therefore use the new `GetStoredCounts`.

**Tests.** `TestDuplicateOfTheFirstVersionIsCountedOnce` failed with "expected: Counts{0, 0, 1, 0, 0}, actual: Counts{0, 1, 1, 0, 0}", and `TestConcurrentUsersCorrectADuplicateOnce` with 3 ready jobs instead of 2.
