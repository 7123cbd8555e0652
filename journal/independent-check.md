# Independent check of the promises

Model-written. The package `blackbox` was written from the README, `docs/`, the package documentation, the
gateway's `.proto` file and the command's help, without reading the implementation.

**Result:** no lost write, wrong read, missed conflict, contradictory outcome or leftover lock in 678,931
attempts (276,124 committed) and 280 faults. One documented claim is false: see finding 1.

## Method

Workers run random transactions through three Go clients and the gateway, on real node processes. Each attempt
is recorded with its reads, writes, call times, and every reply about its outcome. The checker applies the
committed attempts in the order of their reported timestamps, and requires that this order explains every read
(of aborted attempts too), has no conflict, and respects real time. Such an order proves strict serializability
whatever the timestamps mean, and takes no search. Every writing transaction also puts a key that nothing
overwrites, so the final scan exposes any lost commit.

The faults: kill one, two or all nodes; terminate one; pause one or two; wipe a disk; revert a disk to an old
copy; add a node and drain another; add a node and remove a dead one. Each starts from a healthy `status`.

After each run, nine corruptions of the recorded history must each be detected: a lost commit, a visible aborted
write, a wrong value, an incomplete scan, both outcomes, pending after a commit, a commit after a refusal, a
stale snapshot and write skew. All were, in every run.

## Runs

    go test ./blackbox -run TestHistory -v -seed S -duration D -workers W -max-outage O

Odd seeds use 3 nodes and even seeds 5, with 8 shards. Every run failed on finding 1 and on nothing else.

| commit | seeds | D | W | O | faults | attempts | committed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `047a46f` | 1, 3 | 150s | 16 | 15s | 35 | 105,438 | 57,139 |
| `047a46f` | 2, 4 | 100s | 16 | 10s | 34 | 58,707 | 31,446 |
| `42b6393` | 5, 6 | 100s | 16 | 10s | 35 | 55,833 | 30,179 |
| `23f2034` | 7 to 10 | 100s | 96 | 1500ms | 146 | 285,774 | 91,007 |
| `23f2034` | 11, 12 | 120s | 48 | 15s | 30 | 173,179 | 66,353 |

The first runs of seeds 2 and 4 were discarded. In both, the two paused nodes disappeared with no log line. Both
pauses began within a second of the exit of the launching shell, so a signal to its process group is the likely
cause. That is not proved, because the exit status was not recorded; now it is. It did not recur.

## Promises

| promise | check | result |
| --- | --- | --- |
| P1: one outcome; all writes or none | `TestHistory`: all replies agree, and all reads match the model. Commits are abandoned in each phase. | holds |
| P2: acknowledged commits survive and are seen | `TestHistory`: real-time order across clients and gateways; final scan | holds |
| P3: consistent snapshots, no uncommitted data | `TestHistory`: every get and scan, with own writes, limits, reverse order and empty values | holds |
| P4: retries return the outcome; the opposite is refused | `TestHistory`: racing `CommitPrepared`, `Abort`, `Resolve` and `GetStatus`, and a status request for every attempt after the faults; `DecidedTxn` | holds |
| P5: no partial application; no lock after reconnection | `TestHistory`: outages of two nodes; `ListLocks` becomes empty without any abort | holds |
| P6: abort and resolve remove locks and cause no conflict | `ListLocks` after each successful call, during faults too; `AbortCausesNoConflict` | holds |
| P7: strict serializability, on one shard and across shards | `TestHistory`; `WriteSkew`; `Phantom` | holds |
| Snapshot isolation checks only puts and deletes | `TestHistory`; `WriteSkew` | holds |
| A refused or rerun attempt never commits; an unknown outcome can be settled | `TestHistory`: contexts that end during `Commit`, then `Commit`, `Rollback` or `Abort` | holds |
| `Add` applies once, wraps, does not conflict, and refuses other values | `TestHistory`, mixed with puts and deletes; `Add` | holds |
| `SkipLocked` skips locks; no entry is claimed twice | `TestHistory`; `SkipLocked` | holds |
| Gateway requests are safe to repeat on any node | `TestHistory`: concurrent commits, disconnects and aborts; `GatewayRetries` | holds |
| Gateway errors are JSON with a documented code | `TestHistory`; `GatewayErrors` | **finding 1** |
| A backup is one snapshot with all earlier commits, and restores to another shard count | `TestHistory`: one backup taken under load is restored and compared key by key | holds |
| A backup overwrites nothing; a damaged file or a cluster with keys is refused | `BackupRefusals` | holds |
| Nodes are added, drained, removed and rebuilt under load | `TestHistory` | holds |
| An old disk is not trusted; `recover` ends the wait | `TestOldDiskIsNotTrusted`; `TestRecover` | holds; finding 3 |
| Size limits, at and above each boundary; invalid calls; exit codes 0 to 5 | `SizeLimits`; `InvalidCalls`; `CommandExitCodes` | holds |
| A Go transaction outlives the 10 s retention; a gateway transaction then gets `aborted` | manual | holds |
| The README's commands and the gateway's `curl` example work in a fresh clone | manual, on other ports | holds; finding 2 |
| An outside module builds with the client, without cgo, Pebble, Raft or gRPC | manual, with a `replace` directive | holds |

## Findings

1. **A starting node answers gateway calls with the plain text `the node is starting` and HTTP 503.**
   `docs/gateway.md` says that an error is `{"code": ..., "message": ...}` and that callers branch on the code. A
   JSON client that follows it gets a parse error instead of `unavailable` whenever a node restarts, also while
   it repeats a `Commit` whose outcome is unknown. `TestHistory` fails until this is fixed.
2. The README links to `docs/deployment.md`, `docs/performance.md` and `docs/testing.md`, which do not exist at
   `23f2034`. `docs/protocol.md` links to the last too.
3. `primakv recover --timeout 100s` exits at once with code 4 if the node is still starting, although its help
   describes a limit "including retries". It changes nothing, and succeeds when repeated.

## Not checked

Network partitions and packet loss (a pause is the only form of unreachability), the loss of unsynced writes (a
killed process keeps the page cache), damaged or full disks, clock changes, TLS, gRPC, zones, `--replace-after`,
an interrupted restore, the one-hour limits, `jobqueue` beyond `primakv demo`, and every figure about speed.

## Second check

Commit `90999e0`, with `-duration 100s -workers 96`. **Four seeds passed, and two failed on availability** (finding 4).
The passing runs had no violation in 816,208 attempts (248,447 committed) and 110 faults. The failing runs ended
before their histories were checked. The other tests of `blackbox` passed, and finding 1 did not recur.

| seed | `-max-outage` | faults | attempts | committed | result |
| --- | --- | --- | --- | --- | --- |
| 9001 | 1500ms | 12 | not reported | not reported | **failed**, 2 of 2 runs |
| 9002 | 1500ms | 41 | 204,992 | 62,445 | passed |
| 9003 | 1500ms | 41 | 215,266 | 66,265 | passed |
| 9004 | 1500ms | 43 | not reported | not reported | **failed**, 2 of 2 runs |
| 9005 | 15s | 15 | 223,891 | 68,134 | passed |
| 9006 | 15s | 13 | 172,059 | 51,603 | passed |

Each passing run included gateway transactions, replica moves and the restore of a backup taken under load. Half of
the programs use one hash tag, so by `docs/protocol.md` those without validation commit in one phase; no metric
counts them. The README's `demo --json`, `local`, `put`, `get` and `txn` work in a fresh clone.

4. **`primakv status --json` reports `ready` and all nodes live after a node has died.** After SIGKILL it still did
   so 1.1 s later, the last sample, for both nodes that did not lead the metadata group. All four failures are
   "revert one disk" followed by "wipe one disk", a sequence that no passing run had. In the two whose logs were read,
   the health check passed before the reverted node had logged its start, so the second disk was wiped while the
   first was being rebuilt. Up to 7 of 8 shards and the metadata group then had no leader until the 2-minute timeout.
   That is the documented case of two lost disks, but `status` had reported a healthy cluster between the losses.
   On a copy of seed 9001's data, `primakv recover --yes` restored all shards; the values were not checked.
5. In that state `status` advises "wait for the election", which does not end. Seed 9001 also printed "nodes [] have
   not granted their vote" and advised `recover` on restarted nodes while counting 0 of them; seed 9004 did not
   mention `recover`.
6. `docs/testing.md`, linked from the README and `docs/protocol.md`, does not exist at `90999e0`.

Two test edits were reviewed:

- `829261c` relaxes liveness only: up to 90 of 100 rounds may now abort. Such a round must return `aborted` and apply
  nothing, and ten rounds must still pass every earlier assertion.
- `1545d0f` keeps the exact table count, but changes the key `b` to `b1`, because the old input yields 5 tables and
  not 7 since `c5ab76a`. A one-byte key before other keys is no longer covered. The added assertion is effective: it
  fails before `c5ab76a`, with 265 tables against a limit of 14.

### Fixes after the second check

- Finding 4: `primakv status` asks every node before it reports a ready cluster. Seeds 9001 and 9004 then passed,
  with 601,626 attempts and 81 faults, the sequence "revert one disk, wipe one disk" included. The status page and
  `/readyz` still use reports that may be seconds old.
- Finding 5: the advice names `recover` when two replicas of a group without a leader are recovering. The wait
  reason no longer prints an empty list of nodes.
- Finding 6: the page is committed.

One run of the suite then showed a node that did not refuse `--join` addresses of another cluster. It had sent its
only check before the listener knew the cluster ID, and a handshake without an ID is accepted. A delay of 200 ms at
that point reproduced it. A node now opens no connection before it has started.
