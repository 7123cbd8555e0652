# Later reads repeatedly passed a waiting one on a full link

**Found by** an independent tester (a model) of the clients. It was a regression of [the timeout for the reads of stalled connections](bug-stalled-connections-refuse-reads.md).

**Symptom.** With 24 readers of 500 kB on a link of 10 Mbit/s, the longest read took 33 s instead of 11 s. Through the gateway, some snapshots expired.

**Cause.** A confirmed read whose connection was still full after 500 ms got `BLOCKED`, and its repetition joined the end of the connection's queue, any number of times.

**Fix.** These reads expire only while the waiting reads use over half of their count or of one of their budgets. Below that, they take nobody's room.

**Cost.** Stalled connections can hold half of that room. Above half, which takes thousands of small reads or megabytes of keys, the reads of a slow connection still lose their order.

**Test.** `TestReadsOfASlowConnectionKeepTheirOrder` failed before.
