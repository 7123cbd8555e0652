# A restored oracle reissues timestamps

**Found by** an independent tester (a model) of flaky tests, in 1 of 6,000 simulator seeds, and then on real processes with CRIU.

**How it showed.** The metadata leader was restored while the nodes were partitioned from each other. 42 transactions got the start timestamp of a committed one. 21 of them were
acknowledged as repetitions and changed nothing, and 21 read an old counter.

**Cause.** The oracle answered at once if the client offered to confirm it, and the client compared only terms, which a restore keeps.

**Wrong guess.** Deleting that path is not enough, although it ends the tester's scenario. Without the partition, the followers confirmed the restored oracle's own heartbeats too, unless a clock had lost 2 s.

**Fix.** The client's confirmation is deleted, and [a follower names the latest round](leader-rollback.md) that it has confirmed. Comparing clocks in the client would have kept the gap of 2 s.

**Tests.** `TestRestoredOracleRepeatsNoTimestamp` and `TestRestoredLeaderConfirmsNoReadAfterAForgottenOne` failed before. `TestOracleConfirmsItselfForAnEarlierClient` covers clients of version 4.

**Cost.** A timestamp takes two round trips on any network. It used to take one from a round trip of 1 ms, or for 16 callers.
