# A dropped space that returns gives no wrong answer

**Found by** a review (by a model) of the limits in [bug-manifest-second-record.md](bug-manifest-second-record.md). In a directory without the `manifest-end` marker, damage to the manifest's last edits can revert a `DropSpace`.

**It cannot be detected.** The damaged manifest equals one whose last edit a crash has torn, and those releases stored nothing else about the drop.

**It is harmless.** This is by reading. `worker.dropSpace` runs outside the loop, and nothing waits for its end. Each release so had to tolerate a crash before a drop, at any later time, and the reverted drop leaves the same state:

| the space held | at the next start |
| --- | --- |
| an incomplete snapshot or assembly | It has no replica state, and `loadStores` drops it. |
| a replica that a snapshot replaced | The later space of its group wins, and `loadStores` drops this one. |
| a removed replica | Its ID is no member, so it counts in no later quorum. It is deleted again once the members confirm the removal. |

If its tables are gone, the space is damaged, which closes the replica.

**Tests.** `TestManifestDamageAfterEachCrashPointLosesNoDurableData` shows that, without the marker, only drops after the last `Flush` are reverted and no flushed key is hidden. Nothing was changed.
