# The example workers exited on a long tenant with many partitions

**Found by** an independent tester (a model) of the queue.

**How it showed.** With a tenant of 8,000 bytes and 10,000 partitions, both workers exited with `resource_exhausted`.

**Cause.** One `Wait` held the prefix of every partition, which exceeded the limit of 24 MiB per request.

**Fix.** A worker whose watches might exceed 16 MiB watches its partitions in turns of 250 ms. A prefix of up to 490 bytes needs no turns at any count.

**Test.** `TestExampleWorkersServeAllPartitionsOfALongTenant` failed before, in both languages.

**Cost.** Such a worker polls, and finds a job only in the turn of its partition. The longest tenant with 10,000 partitions has about 15 turns.
