# A restarted, damaged leader accepts a fork (open)

**Found by** an audit (a model) of a limit in [forked-terms.md](forked-terms.md). It is shown only by a test.

**Symptom.** A leader was restored with its memory, synced a fork and crashed. The next leader had restarted and was damaged, and its log started at the fork's last entry. The former leader was accepted and applied its fork.
It is then the only undamaged voter, and so the source of the repair.

**Cause.** A restart loses the checksums before the retained log. An intact leader then sends a snapshot. A damaged one has none, and appends with the checksums that it knows.

**Attempt, undone.** The damaged leader was made to withhold that append too. The case without a fork then never recovered, because the repair needs that follower. This would turn a restart and one damaged table beside a lagging node into a lasting outage.
The two cases send the leader the same terms and indexes, and it has nothing to compare a checksum with.

**Left to try.** Store the checksums of the log's start before its records are released. That changes the log's format and the order of a release.

**Test.** `TestRestartedDamagedLeaderAcceptsNoFork`, an expected failure. Its case without a fork guards against the attempt.
