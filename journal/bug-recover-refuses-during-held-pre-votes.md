# `recover` refused while pre-votes were held

Found by an independent tester (a model) of the [reported commits](reported-commits.md), of which it is a regression.

**Symptom.** Without a metadata quorum, `recover` refused for 10 s after a restart, and offered `--confirm-current` or `--accept-data-loss`. Later it needed neither.

**Cause.** The replicas held their pre-votes, so no election had made them trusted.

**Fix.** A replica reports the rest of its hold. Before the second inspection, which precedes every refusal, the run waits for that time and 3 s for the election.
It does not wait if a confirmation would clear no shard, or if a refused shard lacks a reported commit.

**Rejected, by reasoning.** Ending the hold at an inspection: a dry run would remove a protection.

**Test.** `TestRecoverWaitsForHeldPreVotes` failed before.

**Incomplete first fix.** A run with `--accept-data-loss` or `--close-lossy-shards` did not wait. A second tester (a model) of `recover` saw it report a possible loss from timestamp 0 where nothing was lost.
It now waits too, and the test has a case for each flag, both of which failed before.

**Cost.** Such a run takes up to 13 s longer.
