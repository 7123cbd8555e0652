# A learner that was catching up made its node "provably old"

**Found by** an independent tester (a model) of [the refutation of confirmations](bug-recover-confirms-a-node-that-a-fence-refutes.md), which had caused it. No release had it.

**How it showed.** All nodes crashed during a drain, and one did not return. `recover` ignored `--confirm-current` for the learner's node, so only `--accept-data-loss` reopened the cluster, with a false report. `status` advised that.

**Cause.** A learner gets the leader's last checkpoint, which can precede a fence that all members of that time acknowledged. Its log then ends before the fence, like that of an old copy.

**Fix.** A replica reports its unfinished rebuild apart from other lost state, and then proves nothing about its node. It still does not count as intact. That exemption was [too wide](bug-copy-of-a-rebuild-refutes-no-confirmation.md).
Exempting all learners would have been simpler, but a node that returns on an old copy has usually been demoted to one.

**Test.** `TestLearnerThatCatchesUpRefutesNoConfirmation` failed before.

**Not covered.** A node that still runs c4ec086 does not report a rebuild, so the refusal can recur beside one. That was not tested.
