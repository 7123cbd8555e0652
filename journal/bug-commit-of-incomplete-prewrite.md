# A wire client could commit an incomplete prewrite (one case is open)

**Found by** the developers, as the remainder of [bug-wire-client-splits-outcome.md](bug-wire-client-splits-outcome.md).

**Symptom.** A transaction committed although a participant had no prewrite, or below a timestamp at which another client had read its key. A client could also
commit with one participant, lock a key on a second shard later, and finalize that in the past with the first decision's proof.

**Cause.** The primary checked only its own record, and the proof of a decision did not say for which shards it held.

**Fix.** A prewrite's response authenticates its bound, and `Commit` carries these proofs. If one is missing, invalid or too high, the primary uses the check of the recovery fence:
it asks the participants, which now also report their bounds, and aborts if one fails. The proof of a commit covers the participants, and a secondary verifies it with the list in its own record.

A bound is chosen when the prewrite is applied, so it is not in the log, and a later leader does not know it. Trusting the client then would leave the bug open. Proofs under the nodes' key alone
would abort every prepared transaction at a restart of the cluster, which loses that key. Each proof therefore has a secret of its own, which the primary derives from the key, and which the participant
stores with its locks. A lock of an earlier version has no secret: its existence is checked, but not its bound.

**Cost.** 9 bytes in each prewrite's response and log command, 16 per participant in `Commit` and in a `PreparedTxn`, whose text is now `p3.`, and 4 SHA-256 blocks per secondary.
While the nodes' keys differ, and for a transaction from before a change of the key, a `Commit` takes another round trip and needs every participant.
A wire client that sends no proofs is aborted if a participant has changed its leader. A committed `Finalize` that finds no record now asks the primary.

`primakv bench jobqueue` against `primakv local --memory-limit 1GiB`, on 32 AMD EPYC cores, gave medians of 30,756 txn/s before and 30,507 after, in 5 alternating runs of 10 s each.
The ranges were 29,820 to 31,041 and 30,290 to 31,496. The servers' median CPU time was 345 and 349 µs per transaction. An earlier series on a busy host, with medians of 12,543 and 11,929, varied by a factor of 2.

**What no server can check.** In each case, the requests equal those of a correct client with another transaction, so a server that refused them would refuse that client too.

| the client | the correct transaction with the same requests |
| --- | --- |
| omits a shard from the primary's `participants`, or a key from a prewrite | one without those writes; a stray lock is aborted |
| skips a validation or the confirmation of an early read | one that did not read that key. A read needs no transaction ID, and a client may ignore its result. |
| marks a dependent write as `blind` | a blind write |

**What stays open.** A client can abort a secondary with its digest, and then commit with that shard's proof (`TestWireClientCannotCommitAfterAbortingASecondary`). It loses its own writes there, as if it had
omitted that shard, and changes no snapshot. The secondary releases its locks without the primary, and the primary commits without the secondary, so neither can notice. A fix must give up one of the two:

- Tried: no abort by digest. The simulator's tests passed, but a commit that failed on an unreachable primary then kept its locks on the healthy shards for the whole outage.
  `TestFailedCommitReleasesItsLocksWhileThePrimaryIsUnreachable` failed with `Should be empty, but was [start_ts:...`. An ordinary fault would block correct clients on those shards (P5), so this was not kept.
- Not built: every `Commit` asks the participants, which then refuse the digest. That adds a round trip to each commit, and `CommitPrepared` would fail while a secondary is down.

**Tests.** Before the fix, `TestWireClientCannotCommitAnIncompletePrewrite`, `TestWireClientCannotCommitWithTheProofOfAnotherShard` and all 6 cases of `TestWireClientCannotCommitBelowABound` failed with
`expected: 3, actual: 2` (committed instead of aborted). `TestWireClientCannotAddAParticipantAfterTheCommit` read `value` instead of nil.
The script `commit_check` and `proofs_test.go` in `internal/shard` cover leader changes, a replaced key and the locks of earlier versions.
