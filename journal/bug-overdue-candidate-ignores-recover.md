# `recover` had no effect on an overdue candidate for over a minute

- Found by an independent tester (a model) of elections, as a regression of 3a1d69b. A candidate's one voter was dead, and the other restarted on an empty disk. All shards committed 68 and 75 s after `recover`, instead of 4 s.
- Cause: an overdue candidate predicts the next campaign from probe responses. A vote request creates an empty replica, or replaces an earlier incarnation with one, but a probe does neither. Such a node therefore counted neither as intact nor as empty, and the candidate waited for all 64 timeouts.
- Fix: `predictVote` counts a voter's node as empty unless that voter has answered with entries. This changes only when a campaign starts, and no rule for a vote. The script then took 8 and 4 s.
- Rejected without an attempt:
  - Abandoning the term once a plain majority has answered. It covers every case of one configuration, but a recovery quorum with one slow voter would never converge.
  - Stamping the response itself as empty. Rejoins and the confirmation of votes read the same response.
- Remaining, from reading only: a candidate with an outdated configuration, in which no quorum answers, adopts a later one from a rejected pre-vote or a catch-up only after the 64 timeouts. That needs the loss of a voter between its pre-vote and its vote, during or after a move.
  A later attempt did not reproduce that delay (`TestOverdueCandidateInAnOutdatedConfigurationDelaysNoElection`, which passes without a fix). If a voter of the later configuration knows of it, that voter campaigns, and either wins or passes its commit index
  to a candidate with a longer log. If only the removed replica knows, it and a quorum of the later configuration answer the probes, which is a quorum of the earlier one. The test covers one removal, not a candidate that is several changes behind.
- Cost: none measured.
- Test: `TestOverdueCandidateCountsANodeWithoutAReplicaAsEmpty`. The earlier incarnation has no test of its own.
