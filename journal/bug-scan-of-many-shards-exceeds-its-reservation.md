# A gateway scan of thousands of shards exceeded its reservation

- Found by a code reviewer (a model). With 4,096 shards and keys of 8 KiB, the pages of one scan have up to 96 MiB, and its reservation ended at 28 MiB.
- Cause: a shard's part of the scan buffer limits only its entries, not its next key and remaining range.
- Fix: the limit of the reservation includes these for each shard of the range.
- Cost: a large scan without a tag reserves up to 17 to 25 KiB more per shard, so fewer run at once. Its memory use is unchanged, and one that exceeds the whole budget still runs.
- Test: `TestScanOfTheMostShardsReservesTheKeysOfAllPages`.
