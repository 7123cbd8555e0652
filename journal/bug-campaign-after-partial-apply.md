# A campaign panicked after a checkpoint within a partly applied message

**Found by** the simulator, in a build in which every entry waited for the [budget for large entries](bug-large-entries-exceed-memory-limit.md). A full state machine has the same effect without that budget.

**Cause.** Raft's applied index advances by whole messages. A checkpoint in the middle of one let the log be truncated beyond that index, and a campaign scans the log from there.

**Fix.** The log is truncated only up to Raft's applied index.

**Test.** `TestCampaignFollowsACheckpointWithinAPartlyAppliedMessage` failed with `panic: error scanning unapplied entries [2, 102): requested index is unavailable due to compaction`.
