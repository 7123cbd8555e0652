# Gateway calls took a node to several times its memory limit

**Found by** an independent tester (a model) of the gateway, except for the scan, which an earlier [check](independent-check.md) had noted.

**Cause.** The budgets were constants and counted encoded bytes. Decoded requests, the values of reads, the pages of a scan's shards, the bounds of watches, headers and
connections were not counted, and a response only once it existed.

**Fix.** Each [budget](../docs/network.md#sizes-and-buffers) is a share of `--memory-limit`. A call reserves its body before reading it, and its decoded size before decoding it.
A `Read` or `Scan` charges each shard's response on arrival. Without free memory it drops them, waits for a reservation and reads again. The shards of a scan share 4 MiB.

| load | limit, MiB | peak before | peak after |
| --- | --- | --- | --- |
| 300 reads of 10 MiB | 512 | 2,774 | 324 |
| 100 callers whose reads of 64 MiB are refused | 4,096 | above 5,800 | 436 |
| 50 commits of 399,000 empty mutations | 512 | 2,304 | 331 |
| 24 commits of 100,000 keys | 512 | 891 | 341 |
| 15,000 calls of `Wait` | 256 | 553 | 190 |
| one `Wait` with 1,024 prefixes of 8 KiB, on 128 shards | 512 | 1,219 | 106, refused |
| 1,500 senders that stall in 1 MB of headers | 512 | 1,772 | 63 |
| 32 scans of 1 MiB values, on 128 shards | 512 | not measured | 405 |

**Cost.** The excess is refused: on a busy machine, 210 of the 300 reads, 6 of the 24 commits and 13,987 of the waits got `unavailable`. A slow reader of a large response delays
other large calls. Headers may have 16 KiB, and a node accepts one connection per 64 KiB of its limit. The cost of a decoded request is an estimate.

**Failed attempt.** Trimming a scan's pages in the coordinator bounded what it kept, but each scan still transferred 128 MiB. 32 callers then all timed out, at a peak of 772 MiB. The shards now apply the limit.

**Tests.** `TestRequestIsRefusedBeforeItIsBuffered`, `TestReadWithoutFreeMemoryWaitsForItsLargestResult`, `TestWaitIsChargedForTheBoundsOnEachShard` and `TestLargeHeadersAreRefused`
in `internal/gateway`, `TestLimitedScanReturnsEveryEntryFromABoundedBuffer` in `internal/coordinator`, and `TestConnectionsAreLimitedByTheMemoryLimit` in `internal/server`. They check the accounting, and none measures resident memory.
