# A wire client could split an outcome or hide commits

**Found by** the developers, who had [documented it](request-timestamps.md).

**Cause.** A secondary applied any `Finalize`, and a leader served any timestamp within its lease.

**Fix.** The nodes share a key, which the metadata leader sends with its replies to their reports. The oracle and prewrite responses authenticate a timestamp with it, and
the primary its decision. Routers and coordinators pass these proofs on. Without a valid one, a leader asks the oracle or the primary, so no answer depends on the key, which
is not stored. A coordinator that aborts before `Commit` sends its digest instead, so that an unreachable primary keeps no locks on other shards.

Two designs were considered and not built. Asking the primary about every `Finalize` holds each lock for another round trip. Letting the primary's leader send it
needs a router that learns of leader changes without responses.

**Cost.** 19 bytes in each request with a timestamp and in most prewrite responses, 9 in each decision and `Finalize`, and a SHA-256 block per proof.
`primakv bench jobqueue` against `primakv local`, on an otherwise idle machine with 32 AMD EPYC cores, gave medians of 33,040 txn/s before and 32,620 after, in 4 runs of 10 s each. The
ranges were 30,758 to 33,578 and 31,815 to 33,088. The client's CPU time per transaction rose by about 3%. A request whose proof a node cannot verify now depends on the oracle or the primary.

**What stays open.** The check of the prewrites, and its limits, are in [bug-commit-of-incomplete-prewrite.md](bug-commit-of-incomplete-prewrite.md).
Without TLS, every peer has a node's rights, and can obtain the key.

**Tests.** Before the fix, `TestWireClientCannotSplitAnOutcome` found keys missing and logged `invariant violation`, `TestWireClientCannotCommitOnlyTheSecondaries` failed with
`Should be empty, but was [[84 101 ...`, and `TestWireClientCannotHideCommitsWithAFutureTimestamp` read nil after an acknowledged put. The script `proofs` in `internal/shard` covers the fallbacks.

## Deleting the abort by digest

The digest was a second way to decide a secondary, and a sender that used it and then sent `Commit` got a partial commit. No shard can check the promise
"I will send no `Commit`", so the field is gone: a secondary follows the primary's decision and nothing else. What no server can check, such as a
coordinator's validations, is settled by making the protocol private to the Go client and the nodes.

**Cost.** The secondaries of a failed commit stay locked for one more replication round, or for the outage of the primary's shard. The caller still gets its error at once.

**A wrong guess** was that this is all. A rerun now starts before the `Finalize` is sent, so its `SkipLocked` scan would skip the job that its own failed attempt
has locked on a secondary: [a fixed bug](bug-rerun-skips-its-own-job.md), which no existing test noticed. A transaction with such a scan therefore reports its failure after the primary's answer,
unless a shard is unavailable. Waiting in every transaction would add that round to each conflict, where other reruns overlap it with their start.

**Tests.** `TestWireClientCannotAbortASecondaryWithoutThePrimary` and `TestRerunOfAQueueScanFollowsTheFinalize`.
