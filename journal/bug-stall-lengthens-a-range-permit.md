# One stall kept all other scanners of a range waiting eight times as long

**Found by** an independent tester (a model) of the transaction core.

**How it showed.** A scanner's function stalled once for 5 s. Its next attempt committed in 20 ms, and other scanners then failed with `ErrOverloaded` for 40 s.

**Cause.** The permit that precedes a range lasted 8 times the previous attempt, however briefly the range was held.

**Fix.** When a leader removes an entry, it ends the permit of that attempt at 8 times the entry's age. The leader does so because a gateway's `Begin` and `Commit` may run on different nodes, and only the first knows the permit.

**Rejected.** Shortening the permit in the coordinator. A gateway releases its transaction right after `Begin`, so its permits would have ended at once.

**Cost.** The coordinator still sends heartbeats for the ended permit until its own deadline.

**Test.** The last case of `test/sim/testdata/contention/reruns`.
