# A snapshot postponed the demotion of a dead node

- Found by the simulator, in seed 1105639. One node had been dead for 6.1 s when another restarted, and the shard waited for the dead one.
- Cause: a new leader counts a voter's silence under earlier leaders, but only since the group's last outage. Installing a snapshot replaces the replica, whose count began again at 0. Both survivors had repaired damaged tables 3 to 4 s after the death.
- Fix: the successor inherits the count. It has no cost.
- Test: `TestSnapshotOfTheNextLeaderDoesNotPostponeADemotion`, in which the demotion took 4.5 s without the fix. The seed passes too.
