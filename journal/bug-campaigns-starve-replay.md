# After a restart without a leader, campaigns starved the replay of the log

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Three nodes with 300 MiB of log lost power, and two were recovered. The first commit followed after 52 to 61 s, although a node applied that log in about 10 s.

**Cause.** At each campaign, Raft scans all committed and unapplied entries for a configuration change. The store read them from the disk on the loop, and the preferred node campaigns every 2 ticks.

**Fix.** The index of the log holds each entry's type, and the store answers that scan from it. This covers transfers and forced elections too. The outage was then 7.2 s, in one run on a busy machine.
Delaying the campaign until the backlog is applied was rejected: a replica that cannot apply, for lack of memory or because of damage, would never campaign.

**Cost.** 24 instead of 16 bytes of memory per retained entry. The fix relies on Raft using only the types in that step, which an upgrade of the library must check.

**Tests.** `TestCampaignDoesNotReadUnappliedEntries` failed with `Should be zero, but was 100: reads of the log in a pre-vote`. `TestCampaignWaitsForAnUnappliedConfigurationChange` passed before too, and guards what the scan is for.
