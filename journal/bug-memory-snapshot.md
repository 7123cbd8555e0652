# A node that is restored with its memory is trusted

**Found by** the model that designed the restart marker, by reasoning. It is now reproduced, and open.

**How it shows.** Node B's disk and runtime directory are copied, as a snapshot of a virtual machine with its memory does. Node C stops, A and B
acknowledge a write, and A dies. B returns from the copy and C restarts. They elect a leader and serve the old value, in 3 of 3 runs.

**Cause.** The marker proves that a disk is current only because it is not restored together with that disk.

**Why no rule in the nodes can fix it.** B and C are in exactly the state of another run, in which A died before the write and B was only paused. That
run has one dead node, so it must keep serving. Dropping the marker would not help either: a snapshot with memory resumes the process itself. Only the
hypervisor knows the difference. Linux reports a new VM generation ID as a uevent of the `vmgenid` driver, but only on some hypervisors, and after the
process may have voted. That was not built, and could not be tested without a hypervisor.

**Test.** `TestOldDiskWithItsMarkerIsNotTrusted`, an expected failure.
