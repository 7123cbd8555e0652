# A model of elections, changes and lost disks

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
| An admission's round, the witnesses of an abstention, the pre-votes of a repeated campaign and the entries from a removed replica are one step each. | **Could hide a bug**, as the single step for proofs did. |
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
