# A candidate with an outdated configuration waited for a quorum that was down

- Found by reading, in [an earlier fix](bug-overdue-candidate-ignores-recover.md), as a wait of 64 timeouts. The test shows a second case, in which the candidate has not won its pre-vote, so no timeout ends the wait.
- Cause: the voter with the longest log had missed the commit of a removal, and counted the old quorum. The voter that knew of that commit had a shorter log, and could not win. Its pre-votes named the commit, but only a replica that was no voter adopted it.
- Fix: a voter without a leader adopts it too, if a change of the configuration lies before it. Without that condition, each higher commit index would end an election that waits for a slow sync.
- Safety: the log must have the entry with the term that the sender names, as before.
- Cost: none measured.
- Test: `TestCandidateWithAnOutdatedConfigurationLearnsOfItsEnd` failed before, in both cases.
