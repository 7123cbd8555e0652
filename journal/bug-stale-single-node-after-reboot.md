# A single node started on a stale copy after a reboot (narrowed)

**Found by** an independent tester (a model) of disk faults, as the limit of [the restart marker](bug-truncated-only-log.md).

**Cause.** Both restart markers end with the boot, and a single node has no peer.

**Fix.** The node also keeps the durable end of its log in a file in `/var/tmp`, and refuses a log that ends before it. A goroutine syncs the file once a second and at the shutdown, so no commit waits for it.
Another tester (a model) proposed that, after the first analysis had rejected a persistent marker for needing a second sync: a late one still refuses every copy that is older than its last write.

The position is written after the log's sync, and a log never returns below a synced position. So a current directory always starts: after a power loss, after a move, or after its return from another machine.
A missing, damaged or unwritable marker refuses nothing. As with the second marker, the name depends on `--runtime-dir`, so a clone with its own shares none.

| rejected | why |
| --- | --- |
| Mapping the markers' slots from a file on a disk | A page fault could block an event loop on that disk. |
| Inode numbers and creation times | They survive a block-level snapshot, and change when a current directory is moved. |
| A confirmation after every reboot | It would end unattended restarts. |

**Cost.** One background sync a second while a single node writes, and a file of 12 bytes that outlasts its cluster. A deliberate return to an old copy needs that file deleted, also after a reboot.

**What cannot be fixed.** Take two histories. In the first, the machine loses power at time T and boots later. In the second, all of its disks are copied at T, the node acknowledges more writes,
and the machine boots at that same later time from the copy. All disks, the memory and the clock are equal in both, and there is no peer. The node must start in the first history, and so starts in the second.
The same holds on a new machine, or in a new container without `/var/tmp`. A copy from the last second before a power loss also passes, as does one that has since been run elsewhere until its log was as long.

**Tests.** `TestSingleNodeRefusesStaleCopyAfterAReboot` had been an expected failure. `TestPersistentMarkerRefusesNoCurrentDirectory` covers the legitimate starts.
`TestSingleNodeRefusesStaleCopyWithoutAnyMarker` is an expected failure.

## Verdict of an independent reviewer (a model)

**A restored machine: proven,** since nothing outside that machine takes part in its start. **A new container: a trade-off.** The directory could record that it had a marker, and refuse to start without one,
which would break the unattended start of a current directory after a move, in a container without that volume, or after a cleanup of `/var/tmp`.
