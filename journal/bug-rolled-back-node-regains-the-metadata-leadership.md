# A rolled-back node regained the metadata leadership, and never cancelled the finalization (narrowed)

**Found by** an independent tester (a model) of the fix in [bug-pending-upgrade-cannot-be-cancelled.md](bug-pending-upgrade-cannot-be-cancelled.md).

**Symptom.** The metadata leader is killed during `upgrade finalize` and started with the fourth version. Version 5 was still pending after 400 s, and the other nodes refused a rollback.

**Cause.** Only a leader of this release cancels, and the leadership returned to the preferred node whatever its release.

**Fix.** While a version is pending, the leader makes the first member that is known to have it the preferred one. It knows that of itself, so it does this in the first entry of its term, before any transfer.
The order is in the map, so the fourth version obeys it too, and passes on a leadership that it wins later.

**Rejected**, by reasoning: a refusal to transfer to that node, which would keep any leadership that it wins in an election.

**Measured.** The tester's script now shows the cancellation after 300 s, and the rollback of another node succeeds.

**Still open.** If the preferred node crashes and runs the fourth version before the others have elected a leader, it wins that election, and no node of this release can change the map.
A graceful restart of that node then passes the leadership on. Two fixes are left to try: a follower that campaigns against a leader without the pending version, and a leader that raises
its own `FORMAT` and prefers itself before it proposes that version. The second needs a way to lower `FORMAT` after a lost proposal.

**Cost.** A change of the metadata leader during a finalization can change the preferred one. That group's leader is not part of any balance.

**Tests.** `TestRolledBackNodeDoesNotRegainTheMetadataLeadership` fails without the fix. `TestRolledBackNodeThatWinsTheNextElectionLosesTheMetadataLeadership` is an expected failure.
A first test hid the open case, because the simulated old binary also reordered the map. It no longer does.
