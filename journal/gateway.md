# Gateway

**Problem.** Other languages need transactions without the commit protocol, and a caller must survive
the loss of any node or reply. No node may therefore hold a transaction's state.

| question | options | choice and reason |
| --- | --- | --- |
| read set | plain keys and ranges; a transaction token that grows with each read; one opaque token per read | One token per read. Plain ranges make the caller compute how far a limited scan read, and a growing token forbids parallel reads. A token names its start timestamp, so one from an earlier attempt is refused. |
| text keys | `bytes` only; an encoding flag per request; a text and a bytes field | Two fields. With `bytes` only, curl needs base64 for every key, and a flag makes gRPC callers encode too. |
| JSON codec | Connect's default; strict | Strict. The default discards unknown fields, so `readToken` for `readTokens` would commit without validation. |
| caller disconnects during `Commit` | cancel; continue | Continue. Cancelling a resumed commit aborts the transaction, and with it the caller's retry on another node. |
| error codes | one per internal error; one per action | One per action. `unavailable` covers an unknown outcome as well, because the action is the same: repeat the request. |
| memory | a size limit per request; a budget per node | Both. gRPC declares no length, so bytes are charged as they arrive. Elements are counted before decoding, since a 2-byte element decodes to a whole struct. Compression is off, as it would escape the budget. |

The budget does not cover responses. Each is bounded, but a scan of a range without a tag holds up to
one 1 MiB page per shard while it runs.

## Lock TTL

Commits first used the coordinator's adaptive TTL. It starts at 50 ms and is multiplied by the attempt
number, but a gateway keeps no state, so every attempt got the minimum. Tests failed with `aborted`
whenever the machine stalled, and had grown retry loops that hid the cause. The TTL is now the adaptive
maximum of 2 s, which also covers the largest commit. The cost is that the keys of a commit whose node
dies stay locked that long, unless the caller repeats the commit.

The package's 10 tests without those loops, twice per run under `-race`, stopped for 150 ms every 450 ms:

| TTL | failures of 20, in three alternating runs |
| --- | --- |
| adaptive | 3, 4, 4 |
| 2 s | 0, 0, 0 |

That fixed TTL was later replaced (see the next section), and then [restored](bug-gateway-commit-aborts-at-a-stall.md).

## The Go client's paths

**Problem.** A Python or Node.js worker needed 8 calls per job. Beside two Go workers on one key, it had 0 commits in 767 attempts,
because a prewrite without a turn fails while the key has a retry queue.

| question | options | choice and reason |
| --- | --- | --- |
| ID of a one-call commit | none; chosen by the caller; from the previous response | `next_txn`. Without an ID a repetition applies twice, and records are indexed and collected by start timestamp. |
| reads under that ID | allow; refuse | Refuse. Its timestamp may precede commits that the caller knows of. It commits above a fresh timestamp, as a Go transaction without reads does, and so never in one phase. |
| its primary | the first mutation; fixed when it is issued | Fixed, with `next_primary`. Two different requests under one ID would otherwise have two primary records. |
| state of an attempt | in the node; in more request fields; in `txn` | In `txn`, which every caller already passes on. It precedes the ID, so that a truncation cannot leave a valid one. |
| retry token | in an error detail; in the error's metadata | Metadata. A detail is base64 protobuf in JSON, and needs another package in Python. |
| lock TTL | 2 s; adaptive | Adaptive, since the retry token now counts the attempts. The first test run under `-race` failed as described above, so `lock_ttl_ms` exists for callers without a retry loop. |
| prewrites | the primary first; all in parallel | Still the primary first, which costs a replication round. In parallel, a second request with other mutations could lock a shard that the first does not use, and that lock would be resolved as committed. |
| memory of `Wait` | the request budget; its own | Its own. 4,096 idle workers would fill the request budget, and block the commits that wake them. |

Beside four Go workers on one key, 20 gateway commits took 45 attempts (`TestRetryTokenGivesATurnAmongGoWorkers`, one run under
`-race`). A caller that ignored the token [starved](bug-begin-starves.md) there.

## Measurements

Three nodes and eight shards on 16 CPUs that other work kept saturated (load average above 50), one
run each, so these only show that the paths work. The client was grpc-go 1.83 over plaintext HTTP/2.

| run | result |
| --- | --- |
| read and write one key, 64 callers, 3 s | 2,117 txn/s, no error |
| the same, one caller | 61 txn/s |
| one JSON commit of 100,000 keys (16.8 MB) | 2.1 s |
