# A node that is restored with its memory is trusted (narrowed; the rest is open)

**Found by** the model that designed the restart marker, by reasoning.

**How it shows.** Node B's disk and runtime directory are copied, as a snapshot of a virtual machine with its memory does. Later, node C stops, A and B
acknowledge a write, and A dies. B returns from the copy and C restarts. They elect a leader and serve the old value:
`get returned {stdout:old stderr: exitCode:0} after an acknowledged put of "new"`.

**Cause.** The marker proves that a disk is current only because it is not restored together with that disk.

**Wrong guess.** An earlier analysis concluded that no rule in the nodes can help. It considered only a C that stops at the instant of the snapshot. Usually
the snapshot is much older than C's failure, so C has seen a later state of B, and merely did not remember it.

**Fix.** A leader's heartbeats name a committed entry that each voter has acknowledged. Replicas keep that in the marker's unused bytes, pass it on in elections,
and return it to its node in every message. A replica whose log ends before it makes all replicas of its node recovering, before it handles the message.
Only a rollback removes a committed entry, so no restart or pause triggers this. A replica whose disk does not match its marker forgets the acknowledgements:
otherwise a cluster that was restored from copies of all disks kept electing until it had passed its former term.

**Cost.** Two integers in each Raft message, and one more per voter in a heartbeat or vote. The marker's size and version are unchanged.

## What remains

Let run 1 be the one above, where C hears of no acknowledgement of B after the snapshot. In run 2, A dies when C stops, and B's machine is paused from the
instant of the snapshot until that of the restore. B and C have the same memory, disks and clocks in both runs, and receive the same messages. Run 2 has
one dead node and a pause, so it must serve without an operator. Any rule that uses only the state of B and C therefore serves in run 1 too.

| other evidence | why it is not used |
| --- | --- |
| The age of the marker; a step between the realtime, monotonic and boot clocks | Run 2 has the same. A limit would make a pause or a step of the clock beside a dead node need `recover`. |
| The VM generation ID | It does distinguish the runs, but Linux does not expose it. The `vmgenid` driver of Linux 6.8 sends a uevent, which a stopped process misses, and which is not ordered before a vote. A later version of the driver only reseeds the random number generator. |
| The marker's inode | It would make the test pass, which copies files, but a real snapshot preserves it. |

The fix also misses these cases, by reasoning:

- No entry of the group was committed between the snapshot and C's last heartbeat, or only in an earlier term than the latest that C has heard of. The evidence of another group may then arrive too late.
- B resumes as the leader. It serves reads within its lease until a peer answers it, or for one election timeout. If it was only a few entries behind, its new proposals can hide that.

**Tests.** `TestOldDiskWithItsMarkerIsNotTrustedByANodeThatSawALaterState` failed with the message above. In `internal/multiraft/rollback_test.go`,
`TestRestoredMarkerIsNotTrustedByAPeerThatSawALaterState` (10 of 12 cases) and `TestRollbackInOneGroupEndsTheTrustInAll` elected a leader before the fix, and each of
the other three fails without its rule. `TestOldDiskWithItsMarkerIsNotTrusted` is run 1, and stays an expected failure.
