# A batch claim always failed for a long tenant name

**Found by** an independent tester (a model) of the clients.

**How it showed.** With a name of 1,600 bytes, every claim of 1,000 jobs exceeded the size of a transaction.

**Cause.** A batch counted only payloads, but a claim writes the tenant up to six times.

**Fix.** A batch also ends once its keys and other fields exceed 4 MiB.

**Test.** `TestBatchSize`, subtest "long tenant".
