# A distant deadline of an example producer killed its job

**Found by** an independent tester (a model) of the clients, by reading.

**How it showed.** Go decoded a stored time of 2^63 ns or more as one before 1970, so a claim would expire the job. The example producers could store such a deadline.

**Cause.** Only Go's encoder limited times to the range of an `int64`.

**Fix.** The examples store the nearest time in that range, as Go does. Go's decoder limits the times that are already stored.

**Tests.** `TestTimeAboveMaxInt64DecodesAsTheLatest` and `TestExampleProducersStoreTheNearestTimeInRange` failed before.

**Cost.** None.
