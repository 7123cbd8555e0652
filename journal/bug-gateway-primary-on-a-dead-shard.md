# Gateway commits blocked on a shard that their callers had not named

**Found by** an independent tester (a model) of the clients, with some of 20 shards unavailable.

**Symptom.** 9 to 13 of 40 commits of keys on an available shard could neither commit nor abort.

**Cause.** The default primary was a random key on any shard, and is part of the transaction's ID.

**Fix.** While a gateway needs default primaries, it pings 8 random shards every 250 ms, and draws the key on one that has answered in the last second. None of the 40 commits blocks.

**Cost.** The first such `Begin` after an idle second waits for one more round trip. A transaction still needs its primary's shard if that fails later, or
failed in the second before `Begin`. Naming a `primary` avoids both.

**Test.** `TestDefaultPrimaryAvoidsUnavailableShards` in `internal/gateway`.
