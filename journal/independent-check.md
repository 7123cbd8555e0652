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

## Third check

Commit `be59236`, after the work on overload and cache misses. **No history violated P1 to P7. Two bugs of the client
were found and fixed** (findings 7 and 8). The runs shared 16 CPUs, at load averages of up to 117.

The earlier workload could not reach the client's queues (96 workers against a limit of 1,024), an uncached key or an
overloaded leader. `blackbox` now has:

- `-updaters N`: workers that call only `Update` on one client, with timeouts from 160 ms to 5 s, on `-cold-keys`
  values of 1 KiB and on four hot keys. `-memory-limit` and `-shards` configure the cluster.
- A stricter rule: an error that matches `ErrOverloaded`, `ErrUnavailable`, `ErrConflict` or `ErrTxnAborted` forbids a
  commit, even if it also matches `ErrOutcomeUnknown`. A data race in a node's log fails the test.
- `TestUnreachableShardBlocksNoOther`. With seed 31021, 3,858 consecutive calls to reachable shards committed in 15 s,
  the slowest in 288 ms, while 4,400 calls of the same client waited for shards without a majority. All of those
  committed after the outage.

With `-duration 100s -workers 96`:

| seed | `-max-outage` | faults | attempts | committed | result |
| --- | --- | --- | --- | --- | --- |
| 31001 | 1500ms | 37 | 145,495 | 45,200 | passed |
| 31002 | 1500ms | 39 | 127,434 | 39,725 | passed |
| 31003 | 15s | 13 | 123,094 | 37,563 | passed |
| 31004 | 15s | 12 | 103,637 | 31,868 | passed |
| 31005 | 1500ms | 37 | not reported | not reported | **failed**: finding 7; the history was not checked |
| 31006 | 15s | 13 | 87,585 | 27,585 | passed |
| 31005, after both fixes | 1500ms | 31 | 90,857 | 38,139 | passed |
| 31007, after both fixes | 1500ms | 31 | 87,872 | 36,847 | passed |
| 31009, also with `212dfca` | 1500ms | 33 | 183,489 | 78,355 | passed |

The last three had the new default of 16 updaters. Under overload, with outages of up to 3 to 25 s:

| seed | workers + updaters | setup | faults | attempts | committed | `ErrOverloaded` | `ErrUnavailable` | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 31012 | 32 + 4,000 | 300,000 compressible values, 128 MiB | 4 | 501,681 | 151,822 | 938,611 | 28,985 | passed |
| 31013 | 32 + 6,000 | 200,000 values, 128 MiB | 3 | 796,800 | 90,230 | 1,543,024 | 15,129 | passed |
| 31014 | 1,500 + 2,000 | `-race` in nodes and clients, 2 shards, 128 MiB | 5 | 270,176 | 52,519 | 140,603 | 4,137 | passed |
| 31016 | 12,000 + 2,000 | `-race` in nodes, 1 shard | 2 | 248,312 | 2,570 | 208,139 | 102,628 | **failed**: finding 9 |
| 31018 | 1,500 + 4,000 | 1 shard, one slow node | 3 | 1,110,812 | 372,504 | 9,131,441 | 318,366 | passed |
| 31020 | 1,500 + 4,000 | 1 shard, one slow node | 5 | 932,584 | 232,904 | 6,677,479 | 116,424 | passed |

The error counts are of `Update` calls; one refused before its first attempt adds no attempt. The slow node was a
`-race` build on one CPU, and in both runs it transferred its leadership once because of overload. Those two runs had
all fixes. No run is known to have reached the refusal of a full backlog, which has no metric and no log line.

7. **A busy client lost the cluster for good after a rolling replacement of its nodes.** It followed redirects to new
   leaders, but refreshed its map only in a long search, from a random old node or seed. In seed 31005 it kept the map
   of nodes 2, 4 and 6 until all three were removed, and then failed for 2 minutes beside a healthy cluster. A router
   now fetches the map from any leader that its map does not list. A seed does not fix the timing, so the evidence for
   the fix is `TestLeaderOutsideTheMapIsAskedForTheMap`, which fails without it. A client that is idle during the whole
   replacement still needs one endpoint that remains valid.
8. **`Update` panicked if its function returned a shard's `ErrUnavailable` or `ErrOverloaded` from another cluster**
   with more shards, as a program that copies between clusters would. The shard's number indexed the admission queues.
   Found in review and reproduced with clusters of 8 shards and 1; see `TestCongestedShardOfAnotherClusterIsIgnored`.
9. With 12,000 workers on the contended keys of one shard, most of which use the unlimited `Begin` or the gateway, 1% of
   the attempts committed, and none of the updaters'. The history had no violation. The run failed because the checker's
   self-test found no committed write-skew program to corrupt. The nodes were `-race` builds at a load average of 117,
   so this is no measure of a normal build. It was not repeated.

The review of the Go changes since `7962f57` covered the client, coordinator, router, transport, decoders, shard, store
and Raft host, but not `internal/bench`, `internal/sim` and `internal/clusterstatus`. It found no reference to a reused
record, command or response that outlives it.

## Fourth check

Commit `ffd2921`. **No history violated P1 to P7** in 4,320,136 attempts (734,682 committed) and 195 faults. **One bug
of the client was found and fixed** (finding 10). The runs shared 8 CPUs, two or three at a time. `blackbox` now has:

- `TestOracleFaultHistory`: kills, pauses and partitions of the oracle's leader, which the clients can still reach. A
  TCP proxy at each advertised address makes the partitions. In seed 4007 the clients confirmed the leader themselves
  7,128 times, and 25 of those confirmations failed.
- `TestDeposedOracleIssuesNoStaleSnapshot`: idle clients ask a former leader that has just resumed. It fails if the
  client accepts any leader. `TestOracleFaultHistory` passed with that mutation (seed 4101), probably because a running
  leader steps down about when its successor is elected.
- `TestDeletionHistory`: updaters that delete, refill, claim and scan ranges of the cold keys.
- `TestRepeatedCommitReportsTheOutcome`, and the rule in every history that a repeated `Commit` reports the outcome.
- `FirstAttemptDoesNotWait`, for the first attempt of an `Update` behind a lock.

| seed | test | workers + updaters | setup | faults | attempts | committed |
| --- | --- | --- | --- | --- | --- | --- |
| 4001 | history | 96 + 16 | outages up to 1.5 s | 26 | 108,334 | 45,692 |
| 4002 | history | 96 + 16 | outages up to 1.5 s | 28 | 96,769 | 40,581 |
| 4003 | history | 32 + 4,000 | 200,000 values, 128 MiB | 4 | 545,052 | 99,658 |
| 4004 | history | 96 + 16 | outages up to 15 s | 13 | 69,934 | 29,124 |
| 4007 | oracle | 48 + 600 | | 22 | 1,018,663 | 101,358 |
| 4008 | oracle | 48 + 600 | | 20 | 548,726 | 52,690 |
| 4009 | deletion | 16 + 64 | 200,000 values, 128 MiB, 2 shards | 20 | 113,994 | 63,677 |
| 4010 | deletion | 16 + 64 | 100,000 values, 128 MiB, outages up to 8 s | 18 | 126,220 | 72,922 |
| 4011 | history | 16 + 32 | `-race` in nodes and clients, 30,000 values, 128 MiB | 9 | 42,402 | 28,725 |
| 4012 | history | 96 + 16 | outages up to 15 s | 13 | 104,546 | 43,502 |
| 4013 | deletion | 8 + 24 | `-race` in nodes, 40,000 values, 128 MiB, 2 shards | 8 | 32,830 | 18,694 |
| 4014 | oracle | 32 + 3,000 | 20,000 values | 14 | 1,512,666 | 138,059 |

All passed. Seeds 4001 to 4004 used the previous checker, and 4010 to 4014 had the fix. The contracts and the repeated
commits after short outages passed with seed 4005, and the deposed oracle with seed 4102.
At `79b5b51`, which also reserves a checkpoint's batch, `TestDeletionHistory` passed with seed 4015 (150,000 values,
128 MiB): 19 faults and 182,299 attempts, of which 99,840 committed.

10. **A repeated `Commit` of a single-shard transaction returned `ErrOutcomeUnknown` after 5 s of an outage, although
    its context had not ended.** It sent one `Abort`, where the other paths repeat their request. No answer was wrong.
    Found in review. `TestRepeatedCommitReportsTheOutcome` with an outage of 7 s (seed 4006) **failed** for 159 of 159
    such calls, and passed after the fix. The unit test had expected the early return, and now expects the repetition.

Not checked: packet loss, one-way partitions, partitions of clients, the nodes' memory use, and the list under
[Not checked](#not-checked) apart from partitions. No run logged a transfer of leadership because of overload.

After the two fixes of [lost-state.md](lost-state.md#two-more-ways-to-lose-a-healthy-replica), `TestHistory` passed with
seeds 4021 to 4023 (96 workers, 50 s each). Those fixes had no independent review.

## Fifth check

Commit `a99ab4d`, after the background apply, the spare log segment and the fixes to lost state. **No history violated P1 to P7.
One bug of `primakv status` was found and fixed** (finding 11).

| promise that the changes touch | gap under load | now |
| --- | --- | --- |
| One wiped or outdated disk per group at a time, and any number in sequence | Single losses only, with copies a few seconds old | `TestDiskLossHistory`: every disk in turn, and copies from before a rebuild or a node's replacement |
| One wiped node abstains after a restart of all; a move survives a wiped disk | No loss overlapped a restart or a move | `TestDiskLossHistory` |
| A cluster can begin with one node | Every history began with 3 or 5 | `TestGrowthHistory` |
| P2 with recycled and spare segments, and with followers that apply late | No fault waited for a full segment | `TestLargeWriteHistory`: 160 MiB are offered before each kill. Seed 5012 had 7 or 8 segments on each of three inspected nodes, and a spare on one. |
| SIGHUP reloads a certificate; a bad one changes nothing | No TLS | Manual: 30 reloads and 3 mismatched keys during 63,396 `bench claim` transactions. None failed, and new connections had each new serial number. |

| seed | test | setup | faults | attempts | committed |
| --- | --- | --- | --- | --- | --- |
| 5001 | history | 96 workers, outages up to 1.5 s | 26 | 91,203 | 37,801 |
| 5002 | history | 96 workers, outages up to 1.5 s | 32 | 109,287 | 45,210 |
| 5003 | history | `-race` in nodes and clients | 12 | 35,010 | 23,087 |
| 5004 | history | 48 workers, outages up to 15 s | 10 | 118,165 | 63,334 |
| 5005 | disk loss | | 12 | 58,371 | 38,391 |
| 5006 | disk loss | `-race` in nodes | 4 | 33,774 | 22,212 |
| 5007 | growth | | 11 | 91,576 | 60,059 |
| 5008 | growth | | 9 | 103,814 | 68,694 |
| 5009 | large write | | 6 | 30,923 | 21,478 |
| 5010 | large write | 128 MiB | 4 | 16,429 | 11,440 |
| 5011 | large write | `-race` in nodes | 1 | 4,675 | 2,789 |
| 5012 | large write | | 2 | 9,221 | 6,598 |
| 5013 | oracle | | 19 | 515,142 | 51,332 |
| 5014 | deletion | 100,000 values, 128 MiB | 15 | 31,699 | 17,686 |
| 5015 | growth | `-race` in nodes | 4 | 69,130 | 45,575 |

All passed at their first run. A sequence of losses counts as one fault. Each run had gateway commits, programs on one hash tag
(which commit in one phase, uncounted) and a restored backup. Nine of them added nodes. Four ran at a time on 24 CPUs.

- `cmd/chaos`: seeds 2001 to 2005 of all 7 scenarios had no violation and left no lock. In `shard-outage`, the p99 of the transactions
  that avoid the shard **missed its target of no change in two seeds**: 309 to 848 ms in 2003, and 57 to 173 ms in 2004. The CPUs were
  overloaded, and the baseline itself varied by a factor of 11. Seeds 2006 to 2008 then ran alone on 8 CPUs, and their p99 fell. So the
  load is the likely cause, which is not proved.
- `cmd/sim`: seeds 9,000,001 to 9,045,000 and 9,100,001 to 9,125,000 passed, with 10,451,480 checked transactions.
- Before the fix, at `032cb0c`, seeds 4901, 4902 and 4907 (disk loss, the last with `-race`), 4903 (growth) and 4905 (large write)
  passed, and **4904 (growth) failed**.

11. **`primakv status` reported a ready cluster of 5 live nodes while a shard had one replica.** Placement changes 8 groups at a time,
    and `ready` only compared each group with the map. Between two steps of a growing cluster, all groups matched it. In seed 4904 the test
    therefore copied the first node's disk while it was still the only voter of shard 8. On that copy the node stopped with `the data
    directory is an old copy`, as documented, and the test timed out with its history unchecked. An operator who trusted `ready` could
    have wiped a shard's only disk. A group is now not ready while the map names fewer nodes for it than the live, active nodes allow.
    `TestGroupThatAwaitsMoreReplicasIsNotReady` failed first. Seed 4904 then passed with `-duration 30s` instead of 60s, which
    includes the failing sequence. The checker wrote this fix, so it had no independent review.

Not checked: power loss on real machines (a killed process keeps the page cache, so only the tests of `wal` cover the syncs of the
spare segment), an old copy of the only voter under load, two overlapping losses, TLS in a checked history, and the whole suite under
`-race`. The two fixes to garbage collection have no targeted black-box check: seed 5004 outlasts the 10 s retention, but no run
reaches the one-hour limit of a pin. The changes were not reviewed line by line.

## Sixth check

Commit `c104274`, after the work on vote proofs, cold reads, scans, checkpoints and the followers' backpressure. **No history violated
P1 to P7** in 2,336,009 attempts (792,562 committed) and 184 faults. No code was changed. Two targets were missed (findings 12 and 13).

| seed | test | setup | faults | attempts | committed |
| --- | --- | --- | --- | --- | --- |
| 6001 | history | 64 updaters, 200,000 values, 128 MiB | 11 | 72,855 | 47,874 |
| 6002 | deletion | 64 updaters, 100,000 values, 128 MiB | 14 | 50,543 | 28,198 |
| 6003 | disk loss | | 10 | 87,329 | 57,966 |
| 6004 | growth | | 9 | 63,020 | 41,674 |
| 6005 | growth | | 11 | 102,825 | 68,274 |
| 6006 | disk loss | 100,000 values, 128 MiB | 7 | 48,196 | 31,872 |
| 6007 | history | 96 workers, outages up to 1.5 s | 23 | 102,722 | 43,288 |
| 6008 | history | 48 workers, outages up to 15 s | 7 | 58,133 | 33,626 |
| 6009 | deletion | 64 updaters, 200,000 values, 128 MiB, 2 shards | 11 | 99,871 | 58,081 |
| 6010 | history | 96 workers, outages up to 1.5 s | 22 | 77,238 | 31,947 |
| 6011 | oracle | | 19 | 573,524 | 57,596 |
| 6012 | oracle | | 18 | 412,239 | 41,448 |
| 6013 | large write | | 4 | 33,505 | 23,132 |
| 6014 | large write | 128 MiB | 4 | 17,699 | 12,143 |
| 6015 | history | 4,000 updaters, 200,000 values, 128 MiB | 7 | 471,897 | 175,155 |
| 6017 | deletion | `-race` in nodes, 40,000 values, 128 MiB, 2 shards | 4 | 37,968 | 22,137 |
| 6019 | history | `-race` in nodes, 60,000 values, 128 MiB | 3 | 26,445 | 18,151 |

All passed at their first run, with `-duration` 45s or 60s, each on 4 or 8 CPUs of its own. Seed 6015 had 901,279 calls refused with
`ErrOverloaded`. Seeds 6016 and 6018 were not run.

- `cmd/chaos`: seeds 3001 to 3003 of all 7 scenarios had no violation and left no lock.
- `cmd/sim`: seeds 13,000,001 to 13,030,000 passed, with 4,082,619 checked transactions, and so did the next 6,000.
- `go test -race ./...` passed at its first run. The module `benchmarks/peers` was only linted.
- Four runs of `bench load` with 5 to 12 million keys verified, and a scan counted every key. In each, two nodes were killed with SIGKILL
  in turn and restarted after 3 s. The cluster was ready 2 to 15 s after each restart.
- In a fresh clone, these worked as documented: the README's commands, the gateway's `curl` example, about 20 invalid commands with their
  exit codes, and from `docs/operations.md` a TLS cluster, a node's replacement, SIGHUP, a restart, `recover` after a restart and after
  two lost disks, and a restore.
- `docs/testing.md` mapped only P1 to P7 to checks. It now also maps the promises of the other pages.

12. **`resolver-storm` missed its p99 of 25 ms in two of three seeds**, on 8 CPUs of its own while the other 24 were busy. To find the
    cause, it ran again under other conditions, on the idle machine alternately with the nodes of `ffa3f11`:

    | the other 24 CPUs | nodes | seeds | resolvers' p99 in ms |
    | --- | --- | --- | --- |
    | simulator, `-race` suite and two histories | `c104274` | 3001 to 3003 | **26.9**, **115.7**, 23.6 |
    | idle | `c104274` | 3001 to 3007 | 19.7, 14.4, 19.5, 17.5, 13.1, 14.7, 12.2 |
    | idle | `ffa3f11` | 3001 to 3007 | 9.8, 10.0, **26.0**, 17.9, 16.6, 12.9, 11.0 |
    | simulator, which uses no disk | `c104274` | 3001, 3002 | **38.8**, **30.3** |
    | a bulk load on 12 of them, on the same disk | `c104274` | 3001, 3002 | 21.7, 23.8 |

    The first guess was the shared disk, but load on the guest's other CPUs is enough to miss the target. The 116 ms did not recur, so its
    cause is not proved. The medians of the two commits, 14.7 and 12.9 ms, differ by less than their runs do.
13. **A bulk load exceeds the smallest `--memory-limit`, 128MiB, by up to 35%.** The peak RSS was 149 to 173 MiB. One sampled node had up to
    141 MiB of anonymous memory and 23 MiB of mapped files. `ffa3f11` reached 157 to 193 MiB, so it is no regression, and 256MiB and 1GiB held.
    At 128MiB the slowest transaction of 5 million keys took 38 s, against 19 s at `ffa3f11`, and the median 69 against 238 ms, in one run each.
    Not fixed; `docs/operations.md` now states the excess.
14. A bulk load at 256MiB logged `storage engine stalls writes` about 400 times in 26 s on three nodes. The warning has no rate limit. Not fixed.

Not checked: power loss, an old copy of the only voter under load, two overlapping losses under load, and TLS in a checked history. No
metric shows that a follower held an acknowledgement, so it is not known which runs reached that path. The changes were not reviewed line by line.

## Seventh check

After conditional writes, delegation, watches, restart markers and joint consensus. **No history violated P1 to P7. The review found two
wrong answers, which are fixed** (findings 15 and 16). The checker wrote those fixes, so they had no independent review.

The earlier histories reached few of the new paths. They called `Txn.ID` in every attempt, which takes a snapshot. The new rules come from the
documentation, but part of the commit path had been read by then. One detail is undocumented: the timestamp is parsed from the gateway's opaque `txn`.

| new promise | check |
| --- | --- |
| A condition holds at the commit, and fails only if it did not hold during the call | every history, through `Update`, `Begin`, `Prepare` and the gateway |
| A commit without a snapshot keeps real-time order, and its ID is unique | every history; `OrderWithoutSnapshot` on the direct, delegated and gateway paths |
| `nextTxn` and retry tokens are safe to repeat | every history, with up to three concurrent commits and an abort |
| A watch misses nothing | every history has 16 watchers, each on a range that gets one write: three calls of the client and two kinds of `Wait` |
| Slow nodes, blocked links and damaged tables cost no answer | `TestDegradationHistory` |
| A shard resumes after a restart beside a dead node, but not on a disk snapshot from the same process | `TestDegradationHistory` |
| A refusal by the load control never commits; moves survive a lost disk | the existing histories |

| seed | test | setup | faults | attempts | committed |
| --- | --- | --- | --- | --- | --- |
| 7001 | disk loss | the previous checker | 10 | 276,650 | 196,358 |
| 7002 | oracle | the previous checker | 25 | 1,614,027 | 162,882 |
| 7004 | growth | the previous checker | 9 | 257,740 | 182,059 |
| 7005 | history | | 9 | 55,022 | 38,140 |
| 7007 | degradation | | 10 | 43,083 | 26,994 |
| 7008 | degradation | 60,000 values, 128 MiB | 9 | 54,504 | 32,626 |
| 7011 | degradation | 64 workers | 9 | 20,327 | 8,608 |
| 7012 | degradation | 48 workers, 60,000 values, 128 MiB | 11 | 23,865 | 11,233 |
| 7013 | history | 48 workers, outages up to 15 s | 9 | 67,013 | 34,292 |
| 7014 | disk loss | | 10 | 65,018 | 43,712 |
| 7021 | degradation | 48 workers | 10 | 28,534 | 12,763 |
| 7022 | degradation | 48 workers | 10 | 25,067 | 11,620 |
| 7023 | oracle | | 8 | 234,552 | 23,697 |
| 7025 | history | 3,000 updaters; 26,550 calls refused | 4 | 247,574 | 76,495 |
| 7027 | degradation | 40,000 values, 128 MiB; 8 replicas repaired | 6 | 9,253 | 5,652 |

All passed at their first run, with their data in memory and load averages of up to 137. Seeds up to 7008 ran at `0184069`, those up to 7014 at
`2b69b14` with both fixes, and the rest at `ec3ccd7` with both. Seed 7012 had 4,290 failed conditions, 1,610 commits with an ID from before they
began, 10 reports of a slow node and one repaired replica. With the default 1,000 values, the damage of tables caused no repair, so that
fault needs `-cold-keys 40000 -memory-limit 128MiB`.

| injected bug | a degradation history of 8 s | `OrderWithoutSnapshot` |
| --- | --- | --- |
| a condition ignores proposed one-phase commits | detected | not run |
| the fresh timestamp does not bound the commit | **missed** (injected in the nodes only) | detected on all three paths |
| a delegate ignores that the ID is old | **missed** | detected |

The two misses led to that test. Their likely cause is that other reads on a participant raise the commit timestamp in any case.

15. **`jobqueue.Heartbeat` returned `ErrConditionFailed` if the lease changed after its read.** It must succeed or return `ErrLeaseLost`.
    A leader compared conditions before it looked for conflicts, so `Update` did not rerun a `Get` and a `PutIf` of one key. A conflict now
    takes precedence. The first reproduction passed, probably because the index entry's shard reported its conflict first. With 32 jobs it failed.
16. **Under snapshot isolation, a conditional write overwrote a version above the snapshot of a key that the gateway or a scan had read.**
    The write counted as blind, and nothing validates such reads. Its condition was still checked. See `ConditionUnderSnapshotIsolation`.
17. A restore with a small share of the timestamps would delegate, and the oracle refuses a delegate during a restore. `570fe21` had just fixed
    that. `TestRestoreWithSmallLoadShareIsNotRefused` was added, and was not run without the fix.
18. `TestWaitAndClaim/one_wake-up` **failed once** at a load average of about 130, with 4 claim attempts against a limit of 3. The cause is not known.

A condition whose expected value comes from another key, or from a serializable scan, can still fail where a rerun would succeed. That is as documented.

### Changed tests

| change | judgement |
| --- | --- |
| `0088c44` checks two states after every event | As strict. The conditions and timeouts are the same. |
| `27f7dab` removes the tests of growth from one node | The feature is gone. New tests cover the refusal and stale copies of format 1, and the simulator lost its exemption for an only copy. |
| `internal/history` lets blind writes overwrite unseen versions | As documented. It now also orders commits in real time. It does not detect finding 16; `blackbox` does. |
| `blackbox` skips an attempt whose `StartTS` is 0 | Only if no call in it succeeded. |
| The simulator's retention is shorter without a snapshot | By the age that such an ID may have, and the run's clock jumps. The 10 s of version retention cover that age. |
| `TestRecover` and three cases of `disk-loss` delete the marker | Needed, since a restart now resumes. That scenario has no torn log or damaged table with a marker beside a dead node. |
| The gateway's contracts set `lockTtlMs` to 2000 | The earlier default. The histories use the new one. |

The removed tests of `multiraft` were compared with their successors by name only.

Not checked: `WaitAndClaim` in a history, a hung sync or a power loss, a marker on a former host, gRPC and TLS. No counter was read to show that
a relay was used. The changes to Raft, recovery and the router were not reviewed.

## Eighth check

Three rounds on fresh seeds, by a checker who had written none of the code. **No run violated P1 to P7. One simulator seed found a liveness bug,
which is fixed** (finding 19). One scenario failed on this machine's descriptor limit (finding 20).

| | `746c8f3` | `d71d9e3` | `d3afaef`, with the fix |
| --- | --- | --- | --- |
| black-box seeds, all passed | 8001 to 8008, 8011 to 8016 | 8101 to 8108 | 8201 to 8208 |
| their faults; attempts; commits | 133; 1,459,243; 263,073 | 50; 303,993; 82,217 | 69; 573,886; 170,540 |
| simulator seeds | 31,000,001 to 31,015,000 | 31,100,001 to 31,103,000 | 31,200,001 to 31,204,000 |
| of which with `-tags invariants` | 8,000 | 1,500 | 2,000 |
| failed | **31,013,611** | none | none |
| seeds of the 8 fault scenarios, all passed | 8001 to 8003 | 8101, 8102 | 8201 |
| their checked transactions | 816,142 | 674,737 | 337,330 |
| seed of the interference scenarios | 8001 | 8101 | 8201 |
| the 23 other than `polled-restart` | passed | passed | passed |
| `polled-restart` on 6 nodes; on 3 | **failed**; passed | **failed**; passed | not run; passed |

The first eight black-box seeds of a round are, in order: degradation (`-duration 60s -cold-keys 40000 -memory-limit 128MiB`, with repairs in each round),
large writes, `TestHistory`, oracle, disk loss, deletion, growth, and `TestHistory` with 3,000 updaters for 20 s. The others among them ran for 60 s in the first round
and 30 s later. Seeds 8011 to 8016 are oracle histories of 15 s on 2 CPUs.

The runs shared 20 CPUs at load averages of up to 256, with their data in memory. **They check answers, not latency**: p99 reached several seconds before any fault.

19. **A client could miss its only live node for an unbounded time.** Seed 31,013,611 reported a lost wake-up, at `d71d9e3` too. Four machines were lost, among them all
    of the client's seeds and three of the four nodes in its map. `chooseMapSource` sampled with replacement, and 18 requests in 20 s all went to dead addresses.
    It now samples without replacement, so each of `n` nodes is asked once in a pass of `2n` requests. At about one request per second, that is still slow if few of many nodes survive.
    The fix changes that seed's faults, so its passing is no evidence. `TestMapRefreshAsksEveryNodeBeforeRepeatingOne` failed before the fix. The checker wrote both.
20. **`polled-restart` failed on its default of 6 nodes**, with 1,356 and 1,570 violations. The five printed messages of each run are `too many open files` in the runner:
    5,000 clients need up to 30,000 sockets, and the hard limit was 20,000. The scenario is unchanged, and unchecked on 6 nodes. Its [earlier runs](load-control.md#idle-clients) had 3.
21. `TestDelayedConnectionIsKept` had been reported as intermittent, without its output or commit. It fails 16 of 53 runs at the parent of `24fab15`, and 0 of 160 at that commit.
    Before it, the blocked handler of a parallel test delayed all writes of the process, acknowledgements included. More than 4,000 runs at `746c8f3` and later passed, 453 of them under SIGSTOP.
    So the report probably predates that fix. Without the fix, today's test passed 52 runs, and only `TestConnectionWithABusyHandlerIsKept` did not always finish.
22. Finding 18 was a race in the test: it enqueued while first attempts were running, and each empty scan passes an entry's offer on. Side by side under load, the old test
    failed 33 of 149 runs, with up to 60 attempts, and that of `85a7f02` none of 150. So one job wakes one worker only while no other worker scans.

### Reviewed changes

| change | judgement |
| --- | --- |
| `e218150`, `7c2240f`: findings 15 and 16 | No defect found. Only the first failed condition of a prewrite is compared with the snapshot. |
| `5214e8e`, `696a7ff`, `e120805`: the [review of replication](replication-review.md) | No defect found. The second changes only the marker's upper bound, so a disk that lacks a promise is still distrusted. |
| `0630882`, `93bb400`, `6152fdf`, `5b4965a`, `d71d9e3`: load control | No wrong answer or leaked count found. Since `5b4965a`, transactions that wait for a shard no longer count toward `maxDelegatedTxns`. |
| `0d5409e`: one claim loads the partition counts | A concurrent first claim can miss a partition that another user added, within the documented 10 s. |
| `d4da2a9` repeats a `BLOCKED` read in the test of a burst | As strict. All six values are still required, and now also distinct IDs and no disconnect. |
| `85a7f02` enqueues once all workers wait | The limit is the same. No test bounds the wake-ups during concurrent scans. |
| `d87b45d` shares the reads of the socket table | As strict. A connection uses only a read that began after it was opened. |

The [gateway `Wait` that did not fire](test-tools.md#a-wait-that-did-not-fire-on-2-cpus) did not recur in nine oracle histories, and a review of the watch sessions found no lost event. Its cause remains inferred.

Not checked: a power loss, real disks, TLS in a history, and every latency target.

## Ninth check

Four rounds on fresh seeds, by a checker who had written none of the code. **Two bugs were found and fixed: a gap in P7 for the errors of an `Update`, and a
delayed search for a leader** (findings 23 and 24). The checker wrote both fixes. No run of the last round, at `2ef40b3`, failed.

| | `33fd3dc`, with the first fix | `5d571e5` | `378f00b` | `2ef40b3`, with both |
| --- | --- | --- | --- | --- |
| black-box seeds, all passed | 9011 to 9022 | 9101 to 9112 | 9201 to 9212 | 9301 to 9312 |
| their faults; attempts; commits | 140; 1,124,408; 382,679 | 136; 928,435; 312,588 | 138; 1,114,320; 351,529 | 135; 919,619; 302,081 |
| attempts that read before `Txn.ID` | 595,299 | 497,622 | 618,506 | 501,796 |
| of which failed with an older snapshot, as allowed | 19,080 | 12,481 | 14,886 | 13,334 |
| simulator seeds, with `-tags invariants` | 26,000 from 50,004,000 | 4,000 from 50,100,000 | 4,000 from 50,200,000 | 4,000 from 50,300,000 |
| failed | **50,026,787** | none | none | none |
| seed of the 8 fault scenarios, all passed | 7102 | 7201 | 7301 | 7401 |
| their checked transactions | 279,560 | 285,796 | 260,380 | 214,757 |
| interference scenarios | seed 7103: 26 passed, **1 failed** (finding 25) | not run | not run | seed 7402: `polled-restart --nodes 3` passed |
| upgrade and README | passed | passed | passed | passed |
| `go test ./...` in a fresh clone | passed | not run | not run | passed |

The twelve black-box seeds of a round are, in order: many clients twice, TLS, degradation (`-cold-keys 40000 -memory-limit 128MiB`), oracle, disk loss, `TestHistory`,
growth, large writes, deletion, `TestHistory` with 3,000 updaters for 15 s, and TLS with 200 clients. The others ran for 40 s. They shared 12 CPUs with the simulator and the
scenarios, with their data in memory, so **they check answers, not latency**.

At `d29395c`, 4,000 simulator seeds from 50,000,000 and scenario seed 7101 passed. At `33fd3dc`, both new histories passed with `-race` in nodes and clients (seed 9041).

23. **`Update` could return an error that rested on an outdated early read.** It skipped the confirmation if the function had called `Rollback`, and ignored its failure
    if the context had ended. It then reported, for example, `ErrNotFound` for a key in its snapshot. [Early reads](early-reads.md) shows the cycle that this permits.
    No write was affected. Found in review, and reproduced in 100 of 100 calls on each path. Seed 9003 had 22 wrong reads once its functions also rolled back.
    `Rollback` now confirms first, and a failed confirmation replaces the function's error.
24. **One slow response delayed a client's search for a leader by 1.9 s.** In seed 50,026,787, commits resumed 3.28 s after a restart beside a dead node, against the promised 3 s.
    The election took 1.1 s. The former delegate then answered a request that had waited for it. That response and its `QUEUED` notices raised `baseLatency` to 957 ms, as in an overload,
    and a search waits twice that between rounds. Responses for a group without a known leader are no longer samples, and the same faults then took 1.37 s.
    `TestResponseThatWaitedForAnOutageDelaysNoSearch` failed before the fix. The seed alone is no evidence, since it also passes at `5d571e5`, which has the bug.
    The fix was not measured on a fleet. `QUEUED` notices from a known leader still count as samples.
25. `polled-restart` on 6 nodes failed as in finding 20, with 1,663 violations. The five printed ones are `too many open files` in the runner.

### New paths

Every `Update` of `blackbox` used to call `Txn.ID` before a read. Three quarters now call it afterward, mostly once `Update` has returned. Coverage counters in the client
and a temporary log line in the nodes gave these counts, for 30 s of faults:

| path | many clients, seed 9001 | TLS, seed 9002 |
| --- | ---: | ---: |
| early reads | 18,351 | 16,175 |
| early `SkipLocked` pages accepted below the start timestamp | 511 | 458 |
| commits with an unconfirmed read | 9,396 | 8,169 |
| confirmations; those that found another value | 7,908; 127 | 7,027; 148 |
| delegated commits | 18,126 | 16,121 |
| starts of a shared connection; its intervals of 100 ms | 18; 364 | 47; 1,934 |

| injected bug | one history of 8 s, seed 9031 |
| --- | --- |
| a prewrite checks from the start timestamp | 29 wrong reads |
| a later read never confirms | 14 wrong reads |
| a confirmation accepts any value | 35 wrong reads |
| answers without a common timestamp are accepted | **missed** |
| the lease is not compared with the start timestamp (oracle history) | **missed** |

The simulator [detects the last two](early-reads.md#checks) in 2 and 5 of 300 seeds.

### Upgrade from `e702103`

| check | result |
| --- | --- |
| Three data directories with 42,223 keys and 40 MB, after SIGTERM, and copied from paused nodes | A full scan is identical. The first version then refuses the directory. |
| A committed, an aborted and a prepared transaction, in their earlier text forms | The outcomes are kept, and the prepared one commits. |
| A backup of those 8 shards, restored to 5 | A full scan is identical. |
| A queue of 1,000 jobs with 200 running leases, on each of these three clusters | The leases complete, renew, retry and expire. Each job finishes once, and the counters match. |
| A cluster of one node | It serves after `recover`, as in the changelog. |
| The first version's five Go examples, README program and `curl` example | They run from an outside module, with only the port changed. |
| Its tests of the public packages | They pass after two edits for the new fields of `TxnID` and `Lease`, which the changelog lists. |
| Its Node.js worker | **Refused**, as the changelog says: it sends a `Commit` without read tokens. |
| Today's README in a fresh clone, on other ports | Every command works. |

### Changed tests

| change | judgement |
| --- | --- |
| `TestOverloadKeepsTheCapacityAndSharesItEqually` allows 16 requests per sender | **Weaker, because the behaviour changed.** The model leader's queue, which had to stay below 50 ms, is 38, 319 and 1,601 ms at 24, 200 and 1,000 senders. Capacity and equal shares are still required at 200. The model with 300 clients has only the client window, so neither bounds the delay of one shard under hundreds of clients. |
| `9e4c16a` measures the baseline of `mass-deletion` before the load | Stricter. |

Not checked: a power loss, real disks, gRPC in a history, and every latency target.

## Tenth check

One round of the ninth check at `d5e1805`, which reverts `76b91a4` and detects an overload per gate again. The checker had written none of the code.
**No run had a violation, and none was repeated.** The runs shared 20 CPUs of a busy machine, with their data in memory, so they check answers, not latency.

| check | result |
| --- | --- |
| 12 black-box histories, seeds 9401 to 9412, in the order above | Passed, with 135 faults, 974,263 attempts and 342,815 commits. |
| their attempts that read before `Txn.ID` | 495,178, of which 17,795 failed with an older snapshot, as allowed. |
| 4,000 simulator seeds from 51,000,000, with `-tags invariants` | Passed, with 1,015,936 checked transactions. |
| `chaos --scenario all --seed 7501` | All 8 passed, with 302,121 checked transactions and no lock left. |
| upgrade from `e702103`, restore of its backup, its Go and `curl` examples, and the README | Passed. Its Node.js worker is refused, as the changelog says. |
| tests of `router`, `loadcontrol`, `coordinator` and `client` | Passed. |

### Reviewed commits

| commit | judgement |
| --- | --- |
| `2ef40b3` takes no latency sample for a group without a known leader | No defect found. It affects only timers, and its test fails with the previous `pace.go`. By inspection, a delayed response that arrives after the client has found the new leader is still a sample, bounded by `maxBaseLatency`. |
| `9e4c16a` measures the baseline of `mass-deletion` before the load | Stricter. No assertion was removed. Both job queues have their own key prefix, are verified, and count toward `failed`. |
| `b618b46` reads in the old snapshot of `queue-snapshot` before the deletions | Correct: `View` takes its snapshot at the first read, as the changelog says. The last scan still checks every original entry. The suite passed with `-churn 200000`. |

`mass-deletion --nodes 3 --rate 2000 --seed 7502` had no violation and no failed transaction. Its p99 rose from 15 to 56 ms beside the other runs,
which agrees with the miss in [Performance](../docs/performance.md). Its figures have two limitations:

- `after_p99_ms` begins at least 10.5 s after the last deletion, so the latency target does not cover the deletion or the start of its cleanup. That was so before `9e4c16a`.
- Since `9e4c16a`, `txn_per_s` includes the load between the two job queues in its duration. It was 299 at an offered rate of 2,000. The target does not use it.

Not checked: a power loss, real disks, gRPC in a history, the other interference scenarios, the whole test suite, and every latency target.
