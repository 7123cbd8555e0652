# A backup from a slow disk did not finish (fixed for cached keys) (open)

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

**What remains.**

- Eviction and a restart lose the address. The last row has such keys, and its reads also saturated the node's preloads; the two effects were not separated. A fix needs the address in the stored key state, which is a change of format.
- A link serves only snapshots below its target, so it does not help a backup while a much older snapshot holds the safe point.
- A checkpoint looks up the bases of blind writes one at a time. With overwrites of all keys at 8 ms, writes took up to 28 s before the fixes of this day, and up to 47 s in a longer run after them. At 1 ms, they took up to 7 s.
  [checkpoint-lookups.md](checkpoint-lookups.md) attributes that to overload.

**Tests.** `TestReadsOfAnOldScanOfCachedKeysDoNotGrowWithLaterVersions` failed with `"3141" is not less than or equal to "1343"`. `TestOldScanOfLargeValuesWithSkipLinksReadsFewOthers` covers the failed attempt.
`TestReadsOfAnOldScanDoNotGrowWithLaterVersions` is still an expected failure. Its records get no links, because they stay resident while it writes them, and its scan finds no key cached.
