# A damaged store that was moved aside filled the disk, and `status` advised deleting keys

**Found by** an independent tester (a model) of storage.

**How it showed.** A node on a half-empty disk was rebuilt beside its `damaged-TIME/`. All shards then refused new data. The manual allowed the deletion only once the cluster was healthy.

**Cause.** The directory counted toward the reserve, and no report mentioned it.

**Fix.** It no longer counts toward the reserve. The node reports its size, and `status` advises its deletion first. The field is informational, and the previous release ignores it.

**Not changed.** The node never deletes the directory, which can hold the last copy of a write. If the disk does not hold both stores, new data is still refused until an operator deletes it.

**Test.** `TestStatusNamesADamagedStoreThatFillsTheDisk`.
