# A wait with a `nowNs` near the highest time never fired

**Found by** an independent tester (a model) of the clients, as a lead from reading.

**Cause.** The leader adds the elapsed time to `nowNs`. The sum overflowed, and was then taken as time 0, at which no entry is due.

**Fix.** The sum saturates, and a negative time counts as 0.

**Test.** `TestDueWatchFiresIfItsClockPassesTheHighestTime` failed before.
