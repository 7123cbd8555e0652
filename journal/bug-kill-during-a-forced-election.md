# `kill -9` during a forced election voided the marker of the intact node

**Found by** an independent tester (a model) of the core, six times.

**Symptom.** Node A was dead, B had rebooted and got `recover`, and the intact node C was killed just after the first forced election. In 2 of 2 runs,
1 and 3 of 7 groups had no leader after 45 s, and `status` asked for `recover` on C. No data was lost.

**Cause.** The fence and the epoch of a forced election make every replica without its first entry recovering, which cleared the marker. The winner accepts
only the runs that have voted, and any other rejoin needs a quorum. Another forced election did not count the restarted C.

**Fix.** A replica that was trusted or resumed when it voted, and has missed only that election's fence and epoch, is an *intact elector* (`internal/recovery/elector.go`).
It keeps a marker that resumes nothing, and counts toward a forced majority. B is still forced, so the election repeats by itself.

**Safety.** No replica becomes trusted or resumed that was not before. Only `hasForcedMajority` accepts more, and it still needs a forced voter, the evidence and a new epoch.
The marker still covers each vote and acknowledgement, so a stale disk does not match. A later process on another host raises another fence or epoch, which ends the state,
as does a peer's evidence of a rollback. The argument assumes that the vote request of one term, which Raft sends once, does not reach processes on two hosts.

**Model.** `model_elector_test.go` adds the state, also on a former host. In each state, every majority that a second forced election would accept must hold
all entries that were committed after the first. With 3 voters and one campaign, five searches with a lost disk pass 153 million states: 4 million as a slow test, the rest with `-large-model`.
Three mutants fail: an elector that ignores later fences, a vote that is only on the disk, and a fence that a reboot loses.
The second election is one atomic step without empty voters. The model assumes that the operator forces no lost disk and uses no former host that `docs/operations.md` forbids.
It does not check progress here. Other configurations were not searched, and a search with two campaigns exceeded `maxModelIndex`.

**Rejected**, by reasoning.

- Letting the winner count any later run of its voters' nodes. That run may be on a stale disk, after it has committed writes with A.
- Forcing the voter too. It could then win with an empty voter, on no operator's word.
- Keeping the voter resumed. That changes rule 8 for ordinary elections.
- Taking the vote on the disk as proof, as the first design did. A copy of a later process's disk has that vote, and can match the marker on a former host.
  The marker therefore flags a vote that it has only found on the disk.

**Cost.** One field in `RaftMessage`. The marker's layout is unchanged, and earlier builds treat the new values as void. The groups serve 5.0 to 5.8 s
after the restart (6 of 6 runs), because the repeated election waits for the dead node again. A restart of B itself still ends its force, so `recover` must then be repeated.

**Tests.** `TestGroupResumesAfterKillsOfTheIntactVoterOfAForcedElection` failed in 14 of 78 cases. `TestStaleVoterOfAForcedElectionElectsNobody` and `elector_test.go` cover stale disks and markers.
