# Leadership moves between equally slow disks (open)

**Found by** the tests of [elections with slow syncs](bug-slow-sync-elections-never-converge.md).

**How it shows.** With syncs of 10 s on all three nodes and one write per second, the term rises twice in 10 minutes, without another fault. With syncs of 3 s, and with seven sets of unequal disks, it was constant after the first minute. In the simulator, with syncs of 3 s and a light load, the first commit of a transaction after a kill took 24, 30 and 63 s in three seeds, and over a minute in a fourth.

**Cause.** Not examined.

**Tests.** `TestLeadershipStaysAmongEquallySlowDisks` is an expected failure that may not show. The failover time has no test. No fix was attempted in this release.
