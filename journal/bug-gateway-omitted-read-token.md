# A gateway commit that omitted a read token was not serializable

**Symptom.** Two transactions could each overwrite a key that the other had read, if one omitted the token of that read. `TestCommitThatOmitsAReadTokenIsSerializable` showed it.

**Cause.** Any node serves any `Read`, and nothing recorded it. A `Commit` that omitted a token was byte for byte that of a transaction without this read.
A fix therefore needs state outside the request.

## Options

Only the last two were built.

| design | defect |
| --- | --- |
| A `txn` that changes with each read | It moves the mistake to sending an earlier `txn`, and forbids parallel reads. |
| A replicated record of each read | Every read becomes a write. |
| Register each read in the memory of the primary's leader, and abort a commit without an entry | Unsound. After a leader change or an eviction between two reads, the second creates a new entry, which a commit without the first token matches. A repeated `Commit` with fewer tokens also passes, because a prepared record answers it. |
| The same, but only `Begin` creates the entry | `Begin` and every single `Read` then need a second shard and memory. A delayed copy of that request recreates an entry on the next leader. |
| Register hashes, and refuse a commit that lacks one | No error fits. A `skipLocked` scan that is repeated after a lost reply registers a token that a correct caller never saw, so `invalid_argument` is wrong. With `aborted`, a caller that always omits a token loops forever. |
| `Commit` first asks the leader for the reads | One more round trip in every commit, and no repetition can commit after a failover. |
| Register tokens in the leader's memory above a floor, and compare a digest in the prewrite | A new leader aborts every open transaction, even one without a read: 37 of 1,815 during 10 graceful restarts. `TestGatewayCommitsOutlastShortStalls` failed. A handover of the registry would not survive a crash, and a new leader cannot tell whether asynchronous replication has lost a read. |
| The same, with each token's hash in the shard's log | See the costs below. |

## The design

- A registry is complete above a **floor**, so a missing entry there proves that nothing was read. Every replica builds its own from the log. A checkpoint stores only the highest registered
  start timestamp, which is the floor of a replica that starts from it ([until cluster version 5](bug-gateway-restart-forgets-reads.md)). An eviction drops the oldest transaction and raises the floor, which bounds the memory without ever refusing a read.
- The primary's prewrite carries a digest of the tokens. If it differs, the gateway fetches the registered tokens and commits with them. If the leader lacks one, the transaction aborts.
- The prepared record keeps that digest. A repetition with the same tokens commits on any later leader, and one with others is checked again.
- A read is registered before its reply. One that misses the prewrite has thus returned after the mutations were chosen, and needs no check.
- The read that begins a transaction is not registered: the gateway chooses the primary key afterwards, and puts the token's hash into it. A caller cannot lose that, as it could a part of the `txn` text.
  A single `Read` or `Scan` therefore needs no second shard and no memory. A token that covers nothing, as an idle worker's does, is ignored.

**A wrong guess.** A commit without that first token at first got `invalid_argument`, since its caller certainly had the token. The outage tests of the example workers then failed: the workers scan again after passing an entry, and send only
the last token. Such a commit now aborts. Its rerun starts with `Begin`, so all of its reads are registered, and it commits.

With a floor of 0 on a new leader, which is the third design above, `TestLeaderChangeBetweenTwoReadsHidesNeither` commits a stale read.

## Costs

| call | added round trips between nodes |
| --- | ---: |
| `Begin`, a read without `txn`, `Commit` with all tokens or with a `nextTxn` | 0 |
| a read with `txn` | 1, and a replication round |
| `Commit` that omits a token | 2 |

These figures precede the replication of the hashes. Medians of 300 to 600 calls in ms, over HTTP/JSON on 3 nodes with 128 shards, in three alternating runs. They shared 4 CPUs of a machine with a load average of about 80, so only the differences within a run mean much.

| call | before | after |
| --- | --- | --- |
| `Read` without `txn` | 4.7, 5.1, 4.1 | 5.8, 4.7, 3.7 |
| `Read` with `txn` | 2.6, 2.6, 2.4 | 4.5, 3.5, 2.8 |
| the same of 1,000 keys (20 calls) | 49, 53, 39 | 64, 78, 32 |
| `Commit` with both tokens | 18.6, 19.7, 14.8 | 27.7, 18.4, 14.3 |
| `Commit` with one of them | 19.1, 18.6, 14.4 | 30.6, 19.7, 15.8 |
| `bench jobqueue --gateway --workers 64`, txn/s | 474, 489, 494 | 346, 418, 614 |

Only the leader that logged a token has its content, so a commit that omits it aborts after a leader change. With all tokens, the registry aborted none of 1,361 during 10 restarts.
A `Read` could register in parallel with its own requests. That was left out because a `Scan` cannot, and because a refused `Read`, as of an empty key, would then fail the commit.

**Still open, and not attempted.** `TestNextLeaderCanCompleteACommitThatOmitsAToken` needs the contents in the log and the checkpoint. Each read could then write 64 KiB on every replica, without the admission
that protects a full disk, and followers would take two thirds of the memory for contents, so more commits would abort without any fault. No replication helps a token above that size or the unregistered first read.
Such an abort is safe: a leader that lacks a read cannot validate it, and the rerun registers all of its reads.

**Tests.** `read_tracking_test.go` in `internal/gateway`, `registered_reads_test.go` in `internal/shard`, and package `readregistry`.
