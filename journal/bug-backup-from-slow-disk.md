# A backup from a slow disk did not finish

**Found by** a developer (a model), who measured the remainder of [bug-backup-under-write-load.md](bug-backup-under-write-load.md).

**Symptom.** One node with 256 MiB had 300,000 keys of 1.4 kB in 4 shards. A test build delayed each non-sequential read of a table, with no page cache and no limit on concurrent
reads. Each transaction wrote 5 keys. The backup has 405 MiB, and each figure is one run on an overloaded machine.

| delay | load | build | achieved txn/s | backup |
| --- | --- | --- | --- | --- |
| 1 ms | overwrites of all keys | before | about 200 of 700 | 8 s |
| 8 ms | overwrites of 3,000 cached keys | before | 700 of 700 | 188 MiB after 110 s, at 0.2 MiB/s |
| 8 ms | the same | after | | 49 s, at a constant rate |
| 8 ms | overwrites of all keys | after | far below 300 | 24 s |
| 8 ms | reads and then overwrites of all keys | after | 165 of 300 | 48 MiB after 110 s, at 0.2 MiB/s |

**Cause.** The backup reads one undo record for each later write of a key. Blind writes to uncached keys limit themselves, since a checkpoint reads the disk for each. Writes to cached keys do not.

**Fix.** A cached item holds the address of an early record above the safe point, and the lowest commit timestamp since. Once that record is no longer resident, each new record links
to it. The link is the existing `skipLink` with its existing invariant, so the stored format and the rule for following it are unchanged. `TestStoreMatchesModel` fails if that minimum is not maintained.

**Cost.** 16 bytes for each cached key, and about 15 bytes for each record with such a link. The effect on throughput was not measured.

**Failed attempt.** The first version skipped the records from which a preload estimates the sizes of values, so a scan of 200 large values made 10,094 reads, above its test's limit of 3,200.
A skip now passes on the size of the value that its record replaced.

**Fix for uncached keys.** Eviction and a restart lost that address. From cluster version 5, a data key stores it after its state, a load restores it, and a rollback from the engine begins there.
The checkpoint of a blind write reads the stored state anyway, and continues its chain. A state without the address implies its own last record, so a key with one recent write stores nothing more.
A scan of 2,048 keys with 8 later versions read the engine 16,416 times before, and 45,753 times with an eviction after each write. It now stays within twice and 1.1 times the reads for 2 versions.
This adds about 15 bytes to a data key with several writes above the safe point. The runs in the table were not repeated, and the effect on throughput was not measured.

**What remains.**

- A key that is written blindly, checkpointed, and written again before its eviction keeps the blind write as its start. Each such period in the cache costs a scan up to three more reads. A restart does the same to a deferred item.
- The reads in the last row also saturated the node's preloads; that effect was not separated.
- A link serves only snapshots below its target, so it does not help a backup while a much older snapshot holds the safe point.
- A checkpoint looks up the bases of blind writes one at a time. With overwrites of all keys at 8 ms, writes took up to 28 s before the fixes of this day, and up to 47 s in a longer run after them. At 1 ms, they took up to 7 s.
  [checkpoint-lookups.md](checkpoint-lookups.md) attributes that to overload.

**Tests.** `TestReadsOfAnOldScanOfCachedKeysDoNotGrowWithLaterVersions` failed with `"3141" is not less than or equal to "1343"`. `TestOldScanOfLargeValuesWithSkipLinksReadsFewOthers` covers the failed attempt.
`TestReadsOfAnOldScanDoNotGrowWithLaterVersions` and `TestReadsOfAnOldScanOfEvictedKeysDoNotGrowWithLaterVersions` cover uncached keys. `TestScansThatSkipToStoredChainStartsMatchAResidentStore` fails if the minimum omits a late delta, and hangs if it omits the stored one.
