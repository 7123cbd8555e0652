# The build tag `invariants`

`mvcc` keeps its items in an arena that it addresses with `unsafe`, under two indexes and several byte counts. Only its own property
test recomputed them, so the simulator, which reaches other interleavings, could miss a count that drifts without changing an answer.

The checks moved from that test into the package, and now also cover each segment, the slots, the hash index's size, the undo log,
the outcome tables and the budget. A check of everything after every write is quadratic, and random sampling, as in Pebble, would
take numbers from the simulator's generator or break its replay. So each operation earns 16 items of checking: a store of 16 items is
checked every time, and one of 1,600 every hundredth time.

With the tag, the simulator's tests took 6.2 s instead of 4.4, and those of `mvcc` 15.7 s instead of 7.1, in one run each on a busy
machine. The first 1,000 seeds found no violation.
