# A single node started on a truncated log or a stale copy

**Found by** an independent tester (a model) of disk faults. After `kill -9`, the last log segment of a cluster of one node was cut in half.
The node started without a warning, and 1,000 of 2,000 acknowledged keys were missing. That it accepted a stale copy of its directory was already known.

**Cause.** The log knew its durable end from the manifest, which was written only at a new segment and at a clean stop, and from sync markers, which were lost
with the tail. The restart marker did show the loss, but an unreplicated replica was trusted at once, which overwrote the marker.

**Fix.** Two checks, because neither covers both cases:

- The log of an only copy writes its durable end to the manifest after each sync, before the acknowledgement. `wal.Open` then reports the truncation before it changes a file, also after a reboot.
- `multiraft.Open` refuses unreplicated stores that lack the last durable entry of the restart marker. The error names the marker, whose deletion accepts the loss.

**Cost.** One more write of 48 bytes per sync, on single nodes only. It is not synced, which would double the syncs per commit. So a power loss together with
damage to the tail can still hide the commits that followed the kernel's last writeback of the manifest. A stale copy is not detected after a reboot: nothing outside it remains.

**Tests.** `TestTruncationCheckDetectsLostRecordAfterProcessKill`, `TestSingleNodeRefusesTruncatedLogWithoutMarker`, `TestSingleNodeRefusesStaleCopy`.
