# Large writes behind a lasting lock still filled a client's window

**Found by** an independent tester (a model) of the core, with 4,000 `Update`s of 40 KiB behind a prepared transaction's lock, at `--memory-limit 256MiB`.

**Symptom.** A write of a free key took about 5 s in the same client, and 3 ms in another.

**Cause.** A leader drops the bodies of large waiters above their budget, and `reportLockWaits` skipped those. The client counted them as load, so
[its window](bug-writes-behind-a-lock-fill-the-window.md) doubled only once per second. Large reads had the same defect.

**Fix.** Dropped waiters get the report too, and a dropped request remembers whether it reads. On real processes, the free write took 0.41 s with values of 8 bytes,
0.56 s at 16 KiB, 0.75 s at 40 KiB and 1.1 s at 100 KiB, in one run each on a loaded machine. The client still sends the 4,000 earlier writes first.

**Cost.** One more response for each dropped waiter.

**Test.** `TestDroppedWaiterIsReportedOnce` in `internal/shard` failed with 3 reports for 100 reads.
