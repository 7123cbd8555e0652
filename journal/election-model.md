# A model of elections, changes and lost disks

The model now lives in `internal/recovery`. The [last section](#markers-and-joint-consensus) has its present bounds; the others describe it with single-step changes.

## Problem

Four reviews in [lost-state.md](lost-state.md) each found bugs by reasoning, and a random search reached none of the
worst: without any vote proof it still passed 1,200 seeds. Such a bug needs 8 to 17 particular steps in order.

## Options

- Search the real replicas exhaustively: a `RawNode`, its log and its timers can be neither copied nor compared cheaply. Not built.
- TLA+: needs another toolchain in CI, and a second copy of the quorum rule. Not built.
- Chosen: a breadth-first search in Go (`internal/multiraft/model_*_test.go`). It calls `tally.isWon` and reads
  `minQueriedVoterCount` and `maxWitnessCount`. The other rules are methods of a replica, so the model restates them.
  `electionScript` replays a trace on real replicas, about one line per step.

It checks that a term has one leader, and that the leader of each later term holds each committed command and change.
Together these imply that no acknowledged command is lost and that no two replicas commit different commands at one index.

## Eight bugs

All are within the fault model. Each test in `election_traces_test.go` failed before its fix. Bugs 3 to 8 need two losses in
sequence. Where the result is a second leader in one term, the test stops there: Raft then takes different entries with the same
term and index for equal, which is argued, not shown. The test for 7 stops before the second loss, which the fix puts outside the
fault model; a temporary version showed the second leader.

| | voters | trace | result | fix |
| --- | --- | --- | --- | --- |
| 1 | 4, 5 | A candidate returns to an old copy and campaigns in the same term. One late vote for its first request, which named a longer log, counts. | **An acknowledged write is lost with one old disk.** | A ballot repeats the request's challenge, which is the candidate's `runID`. |
| 2 | 3 | A leader returns to an old copy and receives duplicates of its pre-votes. Raft repeats the votes. | second leader | The same. |
| 3 | 5 | Voter A forgets its vote. B proves its own and forgets it. The old leader commits. A duplicate request makes A vote again, and A proves that. | **An acknowledged write is lost.** | A proof names the voter's `runID`, not its nonce, which is 0 again once it is trusted. |
| 4 | 5 | A voter votes for two candidates of one term, returns to the disk with the first vote, catches up with the second candidate, and proves the first vote. | second leader | The same. |
| 5 | 4 | A voter forgets its vote and is trusted again as the leader of an earlier term. The vote counts, so only two disks know the term, and one is then lost. | second leader | Proofs from 4 voters on, instead of 5. |
| 6 | 3 to 4 | The same with an abstention, which a restart forgets. | second leader | An abstention needs a proof too. |
| 7 | 2 | A replica abstains in one term, and then catches up with delayed messages of the term before. | second leader | An abstention raises the term. |
| 8 | 3 to 4 | A wiped learner catches up with the leader that it elected, and grants another candidate of that term, because it compares only committed entries. | second leader | It refuses if it holds an entry of that term. |

Two causes cover most of them. No message named the run that it answered or came from (1 to 4). And the rules kept entries safe
through one loss, but let that loss end with a term on too few disks for the next (5 to 8).

The fixes removed two rules: a voter no longer checks its term and vote before a proof, and a candidate that is being removed needs
no rule of its own. They cost one round trip in elections with 4 voters, which a group has during a move, and none with 3.
A candidate ignores the ballots of a node that runs an earlier version, since they lack the challenge.

Options that were not taken:

- For 1, put the voter's last entry into the ballot: leaves 2.
- For 4, refuse a proof if the log holds an entry of the term. It was built, passed its test and the model, and left 3.
- Proofs in every group: one rule fewer, but a round trip in each failover and transfer. The model finds no need below 4 voters.
- For 7, only refuse leaders of earlier terms: if the candidate dies, nothing deposes the leader, and the replica never follows it.

## Wrong guesses

- **The first model hid bug 3.** It took all proofs of an election in one step, on the argument that a proof that is possible later is
  possible earlier. A repeated vote breaks that. It was found by rechecking each such argument, after 125 million states had passed.
  Proofs are now collected one by one, and the model finds the bug in 21,005 states.
- The first model also required a quorum of pre-votes at the start of each campaign, but pre-votes can be older. It found bug 8 only
  through its loose rule for transfers. Pre-votes now restrict only a campaign that the candidate has forgotten.
- Two earlier arguments were wrong. "With up to four voters the candidate is in every confirming quorum" overlooked a voter that is
  trusted again by winning an election, and an admission in the previous configuration. "Only a leader of that term or a later one
  can admit it" overlooked that the leader of that term can be another candidate.
- One counterexample was an error of the model: a removed replica kept its admission after its loss had ended. The fault model
  requires that it is deleted first.

## Abstractions

| abstraction | effect |
| --- | --- |
| No messages: whatever was sent stays deliverable, and whatever was answered stays countable. | Covers loss, delay, reordering and duplication. |
| An old copy holds any log that has existed. A wiped voter may be admitted under its ID. | More behavior than the product has. |
| A replica has no commit index. Each step assumes the one that permits most. | More behavior. |
| A leader commits, admits and counts proofs as early as it can. It applies a change at any later time. | Argued to hide nothing. |
| An admission's round, the witnesses of an abstention, the pre-votes of a repeated campaign and the entries from a removed replica are one step each. | **Could hide a bug**, as the single steps for proofs and for witnesses did. See the review below. |
| States that differ in the order of replicas are one. A state is stored as a 64-bit hash. | The chance of any collision in the largest search is 7 in 100,000. |

Committing and admitting early, and keeping only the configuration of each commit index, cut 4,068,915 states to 839,317 in one case.
The version with them also had the fixes for bugs 1, 2 and 7, and the parts were not measured separately.

## Bounds

A case lists the voters before and after each change. A search starts with an elected leader, so each campaign is a further one.
Losses are in sequence, and each includes a restart. No case has a violation.

`go test ./internal/multiraft -run TestModel` takes 5.5 CPU seconds, with its mutants:

| voters | campaigns | commands | restarts | losses | states |
| --- | --- | --- | --- | --- | --- |
| 12 | 2 | 1 | 1 | 2 | 28,101 |
| 123 | 1 | 1 | 2 | 2 | 46,528 |
| 123 | 2 | 1 | 0 | 2 | 80,549 |
| 1234 | 1 | 1 | 1 | 2 | 53,369 |
| 1234 | 2 | 0 | 0 | 2 | 30,516 |
| 12345 | 1 | 1 | 0 | 2 | 24,104 |
| 12, 1 | 1 | 1 | 1 | 1 | 5,382 |
| 12, 123 | 1 | 1 | 0 | 2 | 49,165 |
| 123, 12 | 1 | 1 | 0 | 2 | 69,464 |
| 123, 1234 | 1 | 1 | 0 | 1 | 131,081 |
| 1234, 123 | 1 | 1 | 0 | 1 | 104,512 |
| 12, 123, 13 | 1 | 0 | 0 | 2 | 50,256 |

`-large-model -parallel 4 -timeout 1h` with `GOMEMLIMIT=16GiB` adds 391 million states in 18 minutes:

| voters | campaigns | commands | restarts | losses | states |
| --- | --- | --- | --- | --- | --- |
| 12 | 3 | 2 | 2 | 3 | 6,779,569 |
| 123 | 2 | 2 | 3 | 3 | 24,724,238 |
| 123 | 3 | 1 | 1 | 3 | 24,406,469 |
| 1234 | 3 | 1 | 0 | 2 | 15,947,086 |
| 12345 | 2 | 1 | 1 | 3 | 50,467,516 |
| 12, 123 | 2 | 1 | 1 | 2 | 11,306,843 |
| 123, 12 | 2 | 1 | 1 | 2 | 19,225,762 |
| 123, 1234 | 2 | 1 | 0 | 2 | 24,742,649 |
| 123, 1234 | 2 | 0 | 1 | 2 | 28,838,508 |
| 1234, 123 | 2 | 1 | 0 | 2 | 23,165,230 |
| 1234, 123 | 2 | 0 | 1 | 2 | 27,581,324 |
| 1234, 12345 | 2 | 0 | 0 | 2 | 16,960,685 |
| 1234, 12345 | 1 | 1 | 1 | 3 | 21,248,467 |
| 12345, 1234 | 2 | 0 | 0 | 2 | 26,451,511 |
| 12345, 1234 | 1 | 1 | 1 | 3 | 28,294,051 |
| 123, 1234, 124 (a move) | 1 | 1 | 1 | 2 | 30,432,810 |
| 123, 12, 124 (a rebuild) | 1 | 1 | 1 | 2 | 10,693,695 |

With the fixes, simulator seeds 5,000,001 to 5,016,000 passed, as did 4,000 seeds of each move test and 400 of `TestRandomFaults`.
These check progress, which the model does not.

## Mutants

`TestModel` requires a violation from each of 18 mutants. Those for bugs 6 and 8 run only with `-large-model`.

| rule removed | from | states until the violation |
| --- | --- | --- |
| no command after an unapplied change | second review | 47,727 |
| a candidate wins in the next configuration | second review | 86,502 |
| a vouch skips a removed replica | second review | **not caught**: vouching is not modelled |
| an abstention becomes final on a slow network | second review | **not caught**: progress |
| a removed candidate needs proofs (now: 4 voters do) | third review | 71,501 |
| a proof shows that the voter has not restarted | third review | 9,142 |
| each configuration needs a grant | third review | 3,890 |
| a replaced committed entry starts a recovery; a learner compares only committed entries; a removed replica passes on entries | third review | **not caught**: progress. The last two are modelled, so their safety is checked. |
| no restart is trusted; an admission needs a round; trust needs the admission's index | first design | 6,654; 6,656; 15,741 |
| a vote's nonce is in the pre-vote; no pre-vote for a reached term | first design | 51,041; 27,097 |
| vote proofs; the witnesses of an abstention | earlier fixes | 5,567; 49,774 |
| the fixes for bugs 1; 2; 3 and 4; 5; 6; 7; 8 | above | 26,238; 28,622; 21,005; 28,189; 17,429,512; 27,946; 7,673,947 |

Of five mutants in the product's own code, the default cases catch three: one ballot fewer in `isWon`, no grant in it, and
`minQueriedVoterCount` of 5. They miss a second abstention, which needs two overlapping losses, and 2 witnesses instead of 3, which
needs two moves. Scripted tests catch both.

Each new rule also fails a scripted test when it is removed from the product. At first two mutants survived, a proof without its
challenge and a ballot before its sync, so `ballots_test.go` was added.

## What the model does not cover

- Progress, timers, reads, leases and `GetTerm`.
- Vouching, overlapping losses, and groups that start with one voter (`only_voter.go`).
- Stale cluster maps, tombstones, and more than two changes.
- The addition of a learner, which changes no quorum: every later voter is a learner from the start, and a new ID is another replica.
- Verdicts of lost state, truncated logs, snapshots apart from the log that they install, and a follower's commit index.
- A commit without the leader's own sync. A leader does lose uncommitted entries in a restart.
- A difference between the model and the product. Only the scripted tests tie them together.

## Review: three bugs outside the model

The eight fixes held, and they changed no existing test. The three bugs are older, and each is a place where the product did not
match the model. All were found by reading, and each test failed before its fix.

| what the model assumes | what the product did | test | fix |
| --- | --- | --- | --- |
| No command follows an unapplied change. | A batch could end with a proposal that the store lacked. A tick before the next batch recorded that entry's index for its change, so an urgent command could follow the change. **An acknowledged write was lost with one old disk.** | `TestChangeAfterAProposalWithoutAReadyBlocksProposals` | `propose` handles its `Ready` at once. |
| The witnesses of an abstention answer at one instant. | Each answered from a lost disk, one after another. **A removed replica led without the acknowledged writes**, after 5 losses in sequence within one campaign. | `TestWitnessesThatLoseTheirDisksInSequenceConfirmNoAbstention` | A log proof names its node's run. It counts for a vote only if a proof before the request named that run. |
| A snapshot is installed in its sender's term. | The last chunk was written while the replica followed a later leader, which had replaced the snapshot's last, empty entry. **A trusted voter discarded a committed command that it had acknowledged.** Losing it for good needs a second loss, which is argued, not shown. | `TestSnapshotOfAnEarlierTermDiscardsNoAcknowledgedEntry` | The installation requires the chunk's term. |

The first test calls `propose` and `tick` itself. In 400 simulator seeds, 174 batches reached `maxRoundsPerBatch`, and none of them
ended with a proposal. The first version of the third test passed, because a new command arrives with a commit index that makes the
replica skip the snapshot. It takes an inherited command.

Within one run, a node that refutes a log goes on refuting it, unless its replica is replaced for lost state. So with the second fix, all
witnesses would have confirmed at the instant of the request, as in the model. The pre-vote already collects the runs, so it costs no
message. Two options were reasoned and not built:
checking a request's expiry when its proof arrives depends on a clock, and a second round of queries adds a round trip to an election that
barely fits its timeout (see below).

With the three fixes, simulator seeds 7,000,001 to 7,020,000 passed, as did 1,000 seeds of each move test and 100 of `TestRandomFaults`.

### Attacks that failed

A throwaway copy of the model collected the acknowledgements of an admission one by one. It also required that no majority confirms a
leader, even one answer at a time and after that leader has stopped, once a later leader has committed. That covers `ConfirmLeadership`
and `GetTerm`. It passed 38 million states in 24 cases, with up to 5 voters, 2 campaigns, 2 restarts and 3 losses. It was not kept, since
it found nothing. The cases of `-large-model` were stopped at 16 GiB, before all but one had ended.

| attack | why it fails |
| --- | --- |
| A provisional abstention makes an elector, which the model did not allow. | Its nonce is in the pre-vote, so all votes follow its restart. The copy passed 10 million states with this rule. |
| A new learner is empty without a loss, and abstains. | It counts only for a candidate that holds its promotion, which follows its catching up. |
| The addition of a learner hides an earlier unapplied change from `listNextVoters`. | It arrives with a commit index that covers that change, and Raft does not campaign until that is applied. |
| A voter becomes trusted between its vote and the sync, and sends nonce 0. | Callbacks run in order, so the entries that made it trusted preceded the vote. |
| A restored leader repeats its term through a delayed `RAFT_TIMEOUT_NOW`. | It must first be admitted in the earlier term. The model has this step. |
| A snapshot gives a replica a new `runID` without a restart. | Its vote then has no proof, which costs one election timeout. |

### Progress

Mean seconds until a leader serves, before and after all fixes, in the test cluster with 500 seeds (5,000 in the first row). With
4 or 5 voters, one node stays down.

| case | round trip of 2 ms | 100 ms | 270 ms | 350 ms |
| --- | --- | --- | --- | --- |
| 3 voters, the leader crashes | 0.78, 0.79 | 1.23, 1.23 | 2.26, 2.28 | 2.92, 2.96 |
| 3 voters restart, one wiped | 0.02, 0.02 | 0.75, 0.75 | 1.91, 1.91 | 2.68, 2.75 |
| 4 voters, the leader crashes | 0.78, 0.79 | 1.28, 1.45 | 2.49, 2.94 | 3.25, 4.01 |
| 4 voters restart, one wiped | 0.05, 0.05 | 1.08, 1.18 | 2.74, 3.82 | 3.8, **10.5** |
| 5 voters restart, one wiped | 0.02, 0.02 | 0.85, 0.85 | 3.22, 3.12 | 11.1, 10.8 |

A vote with an abstention and proofs takes 3 round trips, and an election timeout is 0.7 to 1.2 s. At 350 ms, 20 of the 500 seeds with 4
voters had no leader after 30 s (none before), as had 47 with 5 voters (59 before). The means omit those. It was not changed: such
a network needs a longer election timeout, for which the server has no flag.

## Markers and joint consensus

The model gained [restart markers](restart-marker.md), the fence, one former host per replica, and [joint configurations](joint-consensus.md), written `123&1234`. A resume is a restart with a marker.
A return to the former host costs a resume and a loss. A search without resumes tracks no fence, and lets every campaign use a recovery quorum.

`go test ./internal/recovery -run TestModel` has 13 cases and 21 mutants. `-large-model` adds these 400 million states, in about 40 CPU minutes. None has a violation.

| voters | campaigns | commands | restarts | losses | resumes | states |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 3 | 2 | 2 | 3 | 0 | 5,801,021 |
| 123 | 2 | 2 | 3 | 3 | 0 | 27,912,642 |
| 123 | 3 | 1 | 1 | 3 | 0 | 27,048,946 |
| 1234 | 3 | 1 | 0 | 2 | 0 | 15,991,005 |
| 12345 | 2 | 1 | 1 | 2 | 0 | 25,760,810 |
| 12, 12&123, 123 | 1 | 1 | 1 | 2 | 0 | 1,992,402 |
| 12, 12&123, 123 | 2 | 0 | 1 | 2 | 0 | 7,440,710 |
| 123, 123&12, 12 | 1 | 1 | 1 | 2 | 0 | 3,137,006 |
| 123, 123&12, 12 | 2 | 0 | 1 | 2 | 0 | 13,392,612 |
| 123&1234, 1234 | 2 | 0 | 1 | 2 | 0 | 33,507,774 |
| 123, 123&1234, 1234 | 1 | 1 | 0 | 2 | 0 | 2,946,393 |
| 123, 123&1234, 1234 | 2 | 0 | 0 | 2 | 0 | 17,857,253 |
| 1234, 1234&123, 123 | 1 | 1 | 0 | 2 | 0 | 2,903,927 |
| 1234, 1234&123, 123 | 2 | 0 | 0 | 2 | 0 | 19,114,418 |
| 1234, 1234&12345, 12345 | 1 | 1 | 0 | 2 | 0 | 12,184,512 |
| 12345, 12345&1234, 1234 | 1 | 1 | 0 | 2 | 0 | 16,726,142 |
| 123, 123&12, 12, 12&124, 124 | 1 | 0 | 1 | 2 | 0 | 7,532,807 |
| 123, 123&1234, 1234, 1234&124, 124 | 1 | 0 | 1 | 2 | 0 | 23,133,055 |
| 12 | 2 | 1 | 1 | 2 | 2 | 8,811,259 |
| 123 | 1 | 1 | 1 | 1 | 1 | 12,449,046 |
| 1234 | 1 | 0 | 1 | 1 | 1 | 8,319,602 |
| 1234 | 2 | 0 | 0 | 1 | 1 | 18,820,288 |
| 12345 | 1 | 0 | 0 | 1 | 1 | 3,919,287 |
| 123, 123&1234 | 1 | 0 | 0 | 1 | 1 | 63,278,127 |
| 12, 12&123, 123 | 1 | 0 | 0 | 1 | 1 | 2,516,119 |
| 123, 123&12, 12 | 1 | 0 | 0 | 1 | 1 | 5,795,991 |
| 123&1234, 1234 | 1 | 0 | 0 | 1 | 1 | 12,704,661 |

The rows with resumes were searched while the model still forgot all but the last fence that a replica was sent, which allows more than the product does.

Breadth-first searches ran out of 5 to 6 GiB at about 20 million states, because the queue holds whole states. The large cases are now searched depth first.

The model lets any leader raise a fence before its entry commits, as only a damaged one does. That multiplies the states. Without it, 3 voters with 2 campaigns, a restart, a loss and a resume pass in 18,039,784.
With it, that search ended unfinished under a limit of 7 GiB, with no violation. One campaign, one restart, 2 losses and 2 resumes pass in 154,455,507 states.
Five voters with markers were searched only with one campaign and no plain restart; the next larger case did not finish in 15 minutes.

The mutant of bug 6, an empty vote without a probe, found no violation in 33 million states under joint consensus, and was dropped until [larger limits](#restored-mutants-and-bounds) showed one. The product probes every voter alike.

## Progress, and fewer states with markers

Each state must now also allow a commit without an operator: see [learner-only-return.md](learner-only-return.md). The check assumes the most favourable commit index, and has no timers, so
it finds a missing quorum but no livelock.

The order of replicas was already ignored, so symmetry had nothing more to give. States differed in values that no later step reads: a former host once the limits allow no return, and all fences once nothing is
resumed or can become so. `normalizeMarkers` clears those. In each of these cases, clearing them in every state of the unreduced search gave exactly as many states as the reduced search.

| voters | campaigns, commands, restarts, losses, resumes | unreduced | reduced |
| --- | --- | ---: | ---: |
| 12 | 2, 1, 1, 2, 2 | 8,811,259 | 2,699,607 |
| 123 | 1, 0, 1, 1, 1 | 964,405 | 260,091 |
| 1234 | 1, 0, 1, 1, 1 | 8,607,609 | 1,435,363 |
| 12345 | 1, 0, 0, 1, 1 | 4,208,193 | 1,033,938 |

Also clearing the fence of each vote that is not resumed removed 40 of those 1,435,363 states, and was not kept.

These are the two searches that had not finished:

| voters | campaigns, commands, restarts, losses, resumes | result |
| --- | --- | --- |
| 123 | 2, 0, 1, 1, 1 | Passes: 19,379,725 states in 98 s. |
| 12345 | 1, 1, 1, 1, 1, where the loss is a return to a former host | Passes: 12,008,846 states in 108 s. Without the fence, an entry is lost after 54,509. |
| 12345 | 1, 0, 1, 1, 1 and 2, 0, 0, 1, 1, with every kind of loss | **Still unfinished.** Each was stopped after 45 CPU minutes and 10 GB, with no violation. |

The bound keeps what the smaller search of five voters lacked: without a plain restart, no replica has a former host. `-large-model` now searches 333 million states in about 45 CPU minutes, and all pass both checks.

## Restored mutants and bounds

Two mutants had been dropped because no search found their violation. Both have one with four voters, where the same limits pass with all rules:

| mutant | campaigns, commands, restarts, losses, resumes | states until a second leader in one term | no violation with |
| --- | --- | ---: | --- |
| an empty vote needs no probe | 2, 0, 1, 3, 0 | 299,637 | 2 losses, with 4 or 5 voters |
| a resumed replica rejoins without a round | 1, 0, 1, 1, 1 | 1,696,979 | 3 voters, even with a command or a second loss |

The changes of voters again have a command in CI, in `TestModelWithSlowCases`, and the change from 4 to 3 again has its mutant.
Three voters with a command and markers stay behind `-large-model`: they took 105 s at a load average of up to 400.

`TestExtendedModelBounds` has the large bounds of the model with single-step changes, and the two unfinished searches of five voters with markers.
Every bound of that model is again in one of the lists. Its three mutants of single-step changes (a command after an unapplied change, the next
configuration, a learner's vote) went with [their rules](joint-consensus.md); `changeIsASingleStep` replaces them.

Eleven of the 15 cases ran once, for at most 25 minutes each on a busy machine, with no violation. To fit 2.5 GB per case, that run
replaced the map of fingerprints with an open-addressing table of 2^28 entries, which is not committed.

| voters | campaigns, commands, restarts, losses, resumes | result |
| --- | --- | --- |
| 12345 | 2, 1, 1, 3, 0 | Passes: 57,561,026 states. |
| 12, 12&123, 123 | 2, 1, 1, 2, 0 | Passes: 100,221,140 states. |
| 123, 123&12, 12 | 2, 1, 1, 2, 0 | Passes: 162,450,720 states. |
| 123, 123&1234, 1234 | 2, 1, 0, 2, 0 | Unfinished after 220 million states. |
| 123, 123&1234, 1234 | 2, 0, 1, 2, 0 | Passes: 155,556,357 states. |
| 1234, 1234&123, 123 | 2, 1, 0, 2, 0 | Unfinished after 220 million states. |
| 1234, 1234&123, 123 | 2, 0, 1, 2, 0 | Unfinished after 155 million states. |
| 1234, 1234&12345, 12345 | 2, 0, 0, 2, 0 | Passes: 111,375,630 states. |
| 1234, 1234&12345, 12345 | 1, 1, 1, 3, 0 | Unfinished after 20 million states. |
| 12345, 12345&1234, 1234 | 2, 0, 0, 2, 0 | Passes: 168,958,287 states. |
| 123, 123&12, 12, 12&124, 124 | 1, 1, 1, 2, 0 | Passes: 140,947,110 states. |

**The other four were not started**: the change from 5 to 4 voters with 3 losses, the move through 4 voters, and both cases of five voters with markers.

## Fences and a former process

The fences had left the model together with the trust in markers. They are back in `model_fence_test.go`, for what they now protect against: one node may restart
on another host and leave its former process running, as a leader or a follower. The two processes take steps in any order. Continuing the other one is a loss.
The search found [two leaders of one term](bug-two-processes-lead-one-term.md), and writing its rules showed [two gaps in the fences](bug-fence-gaps.md).

| voters | campaigns, commands, restarts, losses | states | mutants with a violation | runs |
| --- | --- | ---: | --- | --- |
| 12 | 2, 1, 1, 1 | 216,323 | | always |
| 123 | 1, 0, 1, 1 | 100,961 | no fence at a rejoin; none in a vote; an append precedes it; a repeated vote | always |
| 1234 | 1, 0, 1, 1 | 437,274 | | always |
| 123 | 2, 0, 1, 1 | 6,451,633 | no fence in a recovery quorum; none for the candidate; an unfenced vote counts | slow tests |
| 12345 | 1, 0, 1, 1 | 4,352,653 | no fence at a rejoin | slow tests |
| 123 | 1, 1, 1, 2 | 28,246,717 | | `-large-model` |
| 12, 12&123, 123 | 1, 0, 1, 1 | 15,221,507 | | `-large-model` |

A move is one of the restarts. The empty entry of a fence can be lost like a command, so most cases need none.

Not covered: a second node that moves, and stale copies beside a move (only wipes). A replica learns a fence only from a message that it acts on, so the model would not
have found the fence of a later term at a leader. Two searches did not finish and showed no violation: a demotion with 1, 0, 1, 1 in 3 minutes, and three restarts in 2.
A mutant that forgets the fence at a restart needs those three restarts, and was not kept.
