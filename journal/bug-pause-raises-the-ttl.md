# After one pause of a client, its next stall blocked readers for twice that pause

**Found by** an independent tester (a model) of [the TTL for slow uplinks](bug-buffered-upload-expires-locks.md), which had caused it. No release had it.

**How it showed.** A client that committed 80 KiB was stopped for 20 s, and later stopped again. A reader then waited 41 s instead of 0.4 s.

**Cause.** Any large commit that was aborted after its TTL counted as a slow upload, and the next TTL was twice its duration, pauses and partitions included.

**Fix.** The duration is counted in the ticks of the heartbeat timer that have run, so a pause adds nothing. An expiry doubles the TTL, whatever the duration, so a partition adds little.

**Tests.** `TestPausesOfTheClientRaiseNoTTL` and `TestPartitionOfTheClientOnlyDoublesTheTTL` failed before. `TestTTLExceedsItsBoundOnlyWhileLargeCommitsNeedThat` now expects the doubling.

**Cost.** On a slow uplink, the first large transaction may need several reruns instead of one.
