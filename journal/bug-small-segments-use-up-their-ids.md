# Repeated deletes beside an open snapshot crashed all replicas

**Found by** an independent tester (a model), minutes after [the change that caused it](bug-many-shards-exhaust-a-small-node.md). No release had it.

**Symptom.** After 262,129 deletes of 7 keys, every replica panicked with `all 262144 segment IDs are in use`, and again at each restart.

**Cause.** A new segment's size followed the live bytes of its queue. Repeated tombstones are garbage at once, so each got a tiny segment of its own, and the snapshot kept them.
The author had rejected another design for this very danger, and wrongly took this one to be free of it.

**Fix.** The size follows the allocated bytes, garbage included. From 64 KiB on, a queue has whole segments, as before.

**Test.** `TestGarbageOfAFewKeysFillsWholeSegments` counted 20,003 segments, where it allows 124.
