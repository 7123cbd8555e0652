# One wait queue for contended keys

## Problem

Key, range, open and inferred turns, with their leases, retry series and deadlock probes, had 2,145 lines. A slow retry loop could still
starve, and transactions on 4 of 10 keys had become a quarter slower than at 2bce71a.

## Design

An attempt has one entry on each shard of its spans, with the start timestamp of the first attempt as its priority. A request waits while an
older entry conflicts with it. All shards use the same order, so the entries are acquired in parallel.

| need | mechanism | rejected without a measurement |
| --- | --- | --- |
| A snapshot must follow the writes in progress. | The grant waits for their locks. | Keeping the entry after a failure wastes a slow attempt. |
| An insert without a retry loop must not fail, but holds locks while it waits. | Priority inheritance. | Aborting it, as wound-wait does. |
| A dead holder must not stop a key for a slow attempt's duration. | Heartbeats, and a TTL of 250 ms. | |
| Scanners must not stop producers. | A permit, which is an entry that lasts 8 attempts. | A cooldown in each leader would block the other shards of the range. |
| A loop without a priority cannot wait before its snapshot. | Random pauses of 100 ms. | A pause right after its conflict misses a loop with a backoff. |

## Roofline

`h` is a one-way message and `S` a sync. A holder may read only committed data, so a cycle runs from one commit to the next.

| path | 2bce71a | now | limit |
| --- | --- | --- | --- |
| Go, one key | 12h + S | 4h + S | 4h + S: the value, the prewrite and its replication |
| Go, several shards | 12h + S or more | about 10h + 2S | 8h + 2S, since the primary record is the only decision |
| gateway, one shard | 16h + S | 10h, and 12h + S with a replicated read registration | 6h + S, if a snapshot could precede the previous commit |

Transactions on 4 of 10 keys of different shards therefore cannot reach twice the earlier rate in priority order.

## Measurements in the simulator

Commits per second with h = 0.375 ms, S = 0 and no CPU cost. Each transaction reads its keys one after another and rewrites them.

| keys, callers | 2bce71a | 4a1791b | queue | and a timestamp that the holder confirms |
| --- | ---: | ---: | ---: | ---: |
| 1, 2 | 226 | 225 | 352 | 426 |
| 1, 64 | 226 | 226 | 456 | 631 |
| 2 of 10, 32 | 642 | 584 | 475 | 579 |
| 4 of 10, 32 | 204 | 154 | 223 | 253 |
| 3 of 1,000 by Zipf, 128 | 430 | 430 | 566 | 673 |
| 3 of 1,000, 128 | 11,572 | 11,583 | 11,338 | 12,426 |

"Queue" includes the grant at the predecessor's proposal, the holder's early read and the prefetch, which were not timed separately. The figures
precede the fix of the prefetch below, and each retry acquired all of its keys.

The trade-off is what a retry acquires. The other variants were changes of a few lines in `chooseSpans` and `startInQueue`, and are not committed.

| a retry acquires | 2 of 10 | 4 of 10 | Zipf | Zipf p99, ms | Zipf attempts per commit |
| --- | ---: | ---: | ---: | ---: | ---: |
| all of its keys: `WithRetryOf` and the gateway | 576 | 256 | 672 | 233 | 1.96 |
| the conflict's key, and the others once that is granted | 608 | 239 | 544 | 528 | 1.65 |
| the keys of the conflict's shard, for 1 retry: `Update` | 609 | 232 | 543 | 429 | 1.76 |
| the same for 3 retries | 587 | 193 | 531 | 451 | 1.74 |
| the same, and holders pass each other | 617 | 191 | 531 | 439 | 1.74 |

Acquiring all keys was the first choice, and a wrong one for `Update`: these closed loops hide that it spreads a queue to other keys. An open loop of 200 calls
per second on 1 to 3 of 16 keys showed it, in the simulator:

| p50, ms | 4a1791b | all keys | one shard in the first rerun |
| --- | ---: | ---: | ---: |
| syncs up to 20 ms | 20 | 304 | 20 |
| syncs up to 30 ms | 71 | 1,618, and 120 calls failed | 86 |

`WithRetryOf` and the gateway [followed later](bug-retry-loops-acquire-all-keys.md), and the prefetch [was removed](bug-rerun-waits-for-an-unused-key.md).
The figures of `go:4/10` below are from the first choice.

## Measurements of processes

`benchmarks/hotkey`, alternately, in commits per second. All processes shared 4 virtual CPUs of a busy host, with data in memory.
Equal runs differ by up to 5 times, so only the direction is established.

| workload | 2bce71a | now | 2bce71a, 2 ms round trip | now |
| --- | --- | --- | --- | --- |
| `go:1/1:4` | 174, 159, 382 | 1,136, 431, 211 | 38, 52, 53 | 62, 94, 79 |
| `go:1/1:64` | 149, 262, 290 | 439, 341, 472 | 42, 54, 46 | 59, 66, 101 |
| `go:4/10:32` | 110, 130, 136 | 121, 169, 231 | 25, 29, 36 | 35, 39, 49 |
| `gateway:1/1:4` | 102, 156, 97 | 286, 179, 176 | 25, 32, 36 | 26, 35, 27 |
| `gateway:1/1:32` | 92, 109, 181 | 189, 152, 181 | 26, 31, 36 | 22, 32, 23 |
| `gateway:4/10:16` | 164, 72, 110 | 73, 128, 111 | 20, 22, 24 | 18, 24, 18 |

- With all processes on one CPU, `go:1/1:16` fell from 593, 569, 528 to 262, 417, 351. The holder's own confirmation is not the cause: without it, 204, 321, 391.
- `begin:1/1:16` gave 139, 146, 186, and a loop without `WithRetryOf` at 2bce71a 168, 178, 688. There the last winner keeps winning, and the others starve.
- 2,000 Go callers with a timeout of 1 s, which repeat a refused call at once, committed 115, 121, 170 with no timeout. 4a1791b committed 118, 97, 138, and 2bce71a none.
- 600 such gateway callers committed 24, 35, 34, and up to 3% of the calls timed out. 4a1791b committed 64, 58, 61. It refuses later, and so serves fewer failed attempts.

## What failed

- **An immediate refusal.** Those gateway callers then committed 4 per second, and 9 with a delay of 100 ms. The delay is now half of the remaining time, up to 500 ms.
- **A prefetch in an early read** raised 4 of 10 keys on one shard from 265 to 483 in the simulator. It let a later read of a failing attempt miss a commit
  below the start timestamp, which seeds 410, 457 and 651 showed.
- **Pauses on a schedule that began at one conflict.** A loop of 8 keys did not commit, presumably because the shards' clocks drifted apart. Each pause now follows a recent conflict.
- **The guess that a timestamp takes one round trip.** A near oracle confirms itself, in two.
