# A cluster that an earlier version had restored kept issuing its source's timestamps

**Found by** a review (a model) of the limits in [bug-transaction-ids-name-no-cluster.md](bug-transaction-ids-name-no-cluster.md).

**How it shows.** A transaction ID without a cluster tag, from the source, can match an unrelated record with the same start timestamp and primary key, and get its outcome.

**Cause.** Only restores of the current version moved the oracle ahead.

**Fix.** A metadata leader makes that random skip if a restore has ever run and the oracle is below 2^44. The records that can match expire within `--outcome-retention`.

Refusing all untagged IDs from before the skip was rejected: it would refuse the cluster's own transactions in the middle of a rolling upgrade.

**What cannot be fixed.** For that first retention, or if the source reaches the same timestamp by chance and uses the same primary key, the request is identical to one about the cluster's own transaction.
The Go client documents that such an ID works if its record exists, so any refusal breaks programs that follow it. Every ID that the client or the gateway returns has a tag.

**Test.** `TestClusterThatAnEarlierVersionRestoredSkipsTimestampsOnce` failed before the fix.

**Cost.** One jump of the timestamps, also on a cluster that has refused a restore.
