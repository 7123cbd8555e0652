# A duplicate job of the first version leaves a wrong counter

**Found by** the model that added the check for duplicate IDs, by reasoning. It is open.

**How it shows.** The first version accepted a second `Enqueue` of an ID. With an equal `ReadyAt` it left one entry and counted two, so the tenant's
ready count stays too high by one.

**Cause.** The second enqueue rewrote the same keys with the same values, so only the counter shows it.

**Not tried yet.** A migration could count each tenant's ready entries in one snapshot and add the difference, on the condition that a marker key is absent.
It reads the whole backlog, and needs a way to keep every starting worker from doing so at once.

**Test.** `TestDuplicateOfTheFirstVersionIsCountedOnce`, an expected failure.
