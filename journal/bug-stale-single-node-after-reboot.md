# A single node starts on a stale copy after a reboot

**Found by** an independent tester (a model) of disk faults, as the limit of [the restart marker](bug-truncated-only-log.md). It stays open.

**Why it cannot be fixed.** Take two histories. In the first, the machine loses power at time T and boots later. In the second, its disks are copied at T, the node acknowledges more writes,
and the machine boots at that same later time from the copy. All disks, the memory and the clock are equal in both, and there is no peer. The node must start in the first history, and so starts in the second.

**Rejected.** A marker on a persistent file system only moves the limit to a restore of all disks, and needs a second sync per commit, or else refuses nothing reliably after a power loss.
Inode numbers and creation times survive a block-level snapshot, and change when a current directory is moved. A confirmation after every reboot would end unattended restarts.
Detection needs state outside the machine, which is what the peers of a replicated cluster are.

**Test.** `TestSingleNodeRefusesStaleCopyAfterAReboot` is an expected failure.

**An independent reading** by a tester (a model) accepts the proof only for the restore of a whole machine. For a restored directory, one fix is left to try: a persistent
marker on another volume, written lazily after the log's sync, would refuse every copy that is older than its last flush.
