# Upgrading from the first version

## Problem

The wire protocol, the data directory, transaction IDs and the job queue's records all changed after e702103. This check gave
what that binary and its client wrote to the new version, as a user would. It ran on loopback on one shared Linux machine, at
4e04457 and again at 738f98b. It used temporary scripts, and is not part of the test suite.

## Data directories, queue and backup

On 1 node and on 3, with 8 shards and `--memory-limit 256MiB`, e702103 wrote:

- 500,000 keys of `bench load`, and a queue of 4 partitions with 140 ready, 40 running and 20 finished jobs, half without `ReadyAt`;
- a backup;
- three transactions of 10 keys with a lock TTL of 10 minutes: two prepared, and one abandoned after its primary's commit.

All nodes were then killed with SIGKILL while they held 28 locks. Both cluster sizes gave these results:

| step with the new version | result |
| --- | --- |
| start | Three nodes became healthy by themselves. One node waited for `primakv recover`, which `status` named. |
| scan | All 500,452 keys outside the locked range had the hash of the scan before the kill. |
| locks | The 8 of the committed transaction were resolved, and the 20 prepared ones remained. |
| `CommitPrepared`, `Abort` and `Resolve` with the old `p1.` and `t1.` texts | Committed, aborted and committed, with 10, 0 and 10 keys. No lock remained. |
| queue | The old leases completed, retried and renewed their jobs. 16 jobs were requeued, all 200 finished and were deleted, and the counters ended at 0. |
| second restart, without markers | Healthy without `recover`. |
| restore of the old backup to 5 shards | The same hash, and the same results for the queue. |
| old command with new node, and the reverse | Refused at the handshake, with both versions in the message. |
| old server on an upgraded directory | Refused, with both format versions in the message. |

The changelog's procedure also passed on three nodes with 128 shards, mutual TLS, certificates of e702103 and the DNS name
`localhost`. A restart and a replacement of one node followed, and then the downgrade through the backup.

## Examples

| source | result with the new version |
| --- | --- |
| e702103: the client's four example tests, the `jobqueue` example and the README's Go code, its only Go block | They compile in a separate module and pass, with only the port changed. |
| e702103: the `curl` transaction of the gateway's page | It commits. |
| the README in a fresh clone of 4e04457: `demo`, `go install`, `local`, `put`, `get`, `txn` | They pass. `go test ./...` had one failure, below. |
| the current `curl` examples without TLS, and the commands of the Python and Node.js workers | They pass. |
| the Go blocks of `client.md` and `jobqueue.md` | They compile. They were not run. |

## Findings

1. **`TestBurstOfLargeRequests` panicked**, and again within 80 repetitions. It sends six reads with responses of 10 MiB. Above
   16 MiB of unsent data, the server answers a read with `BLOCKED`, and the test dereferenced the absent value. The test predates that
   limit. It now repeats such a read, as `BLOCKED` requires, and also requires one answer per ID, no other error and no
   disconnection. 200 repetitions pass.
2. **`CompleteIf` fails its condition on a lease of the first version**, because it compares the encoding of version 2. Nothing is
   written, and the documented fallback to `Complete` succeeds. Our first program had omitted the fallback. We added no encoder
   for version 1: callers need the fallback anyway, and such a lease lasts only until its next heartbeat. The changelog states it.
3. **Two upgraded nodes of three serve nothing**, because the first version leaves no restart marker. The first start counts as
   a reboot, so the procedure says to start all nodes.
4. **`primakv local --nodes 1` prints no `ready` line** on an old directory until `recover` runs. After 15 s it refers to `status`.
   The procedure names this case.

## Not checked

An upgrade during a replica move, a restore or growth from one node; data beyond 500,000 keys; names that resolve to other
machines; and macOS.
