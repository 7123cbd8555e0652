# A restart beside a dead node stopped commits for 6 s

- Found by the simulator, in seeds 8302708 and 78002404, and seed 103 of `TestDeadNodeReturnsAfterRecover`. One node had been dead for over 6 s when another restarted, and commits did not resume within 3 s.
- Cause: each demotion doubled the silence before the next one, from 2.8 s to 5.6 and 11.2 s. A node that died soon after it had returned, even from a graceful restart, was therefore still a voter after the promised 6 s.
- Fix: a graceful stop causes no backoff, and the backoff ends at 4.2 s, which leaves 1.8 s for the change of the configuration.
- Failed attempt: no backoff at all. Stalls of 3.4 s in every 4 s then demote and promote the node each time, and `TestRepeatedLongStallsCauseFewConfigurationChanges` fails.
- Rejected by reasoning: delaying the promotion instead. The group would need both other voters for longer after every partition.
- Cost: a node that stalls for 4.2 to 11.2 s again and again now causes four changes of the configuration per stall and group.
- Tests: `TestVoterThatFailsRepeatedlyIsDemotedWithinFiveSeconds` and `TestGracefulRestartDoesNotDelayTheNextDemotion`. The seeds pass too, but any change of a message alters their schedules.
