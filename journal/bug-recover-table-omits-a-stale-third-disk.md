# The table of `recover`'s losses omitted a stale disk on the third node

- Found by an independent tester (a model) of `recover`. C was emptied and rebuilt, B stopped, and A and C acknowledged 19 writes. Then A died, B rebooted, and C started on its directory from before the rebuild. After `recover` on B, those writes were gone, although the table said "None, unless its disk was restored".
- Cause: both disks that held the writes were lost. C replaces a replica of an earlier ID with an empty one, so this is the table's case of a dead node beside an empty one. The prompt of `recover` warns of that loss.
- Decision: the behaviour is unchanged, because no running node has the writes. The table now names the third node's disk too.
