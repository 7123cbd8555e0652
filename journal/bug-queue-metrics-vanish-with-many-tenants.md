# The queue metrics vanished with 30,000 backlogged tenants

**Found by** an independent tester (a model), with about 1 ms between the nodes.

**Cause.** The age of the oldest job needs one scan per tenant. They ran in sequence, in the transaction of the counts, which reached its timeout of 10 s and dropped both metrics without a log line.

**Fix.** Counts and ages are measured and cached separately, and the scans run in 32 transactions at once. A measurement is repeated only after four times its duration, up to a minute. A failure is logged.

**What remains.** The age still costs a request per tenant. Each leader's rotation knows its oldest entry, but no request returns it.
