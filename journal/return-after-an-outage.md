# A node leads again as soon as it has caught up

**Problem.** On the fleet, a zone that had been cut off for 20 s led nothing for 10 s after its return, while the loops that had taken its leaderships were saturated.
718,000 transactions failed in those 10 s. Its peers had rated each of its nodes like a slow one for its silence, and that rating decays in 10 s.

| option | result |
| --- | --- |
| No cooldown after any silence. | Not built. A node that stalls for a second at a time, or whose link flaps, would get its leaderships back between the faults. |
| A shorter cooldown for all faults. | Not built. A slow node looks normal as a follower, so it needs the long one. |
| No cooldown after a first silence of over 2 s. | Chosen. A shorter silence is a stall, and a second one within 320 s is a relapse. Both keep their cooldowns. |

The node still declines leaderships while any of its replicas is behind, and each leader waits until its replica there has been ready for 2 s.

**Result.** In the simulator, a shard's leader was cut off for 3 s under load, on 3, 6 and 12 nodes with two seeds each. It led again after 2.0 to 2.3 s, against 9.7 to 10.8 s before.
After a second outage it led again after 18 to 22 s. The effect on the fleet's failures was not measured.

**Cooldowns end within 320 s.** The longest decay took 515 s, where cluster version 5 documents 320, and `TestMovesUnderSlowSyncsAndDiskLosses` failed for some schedules. Its time constant is now 198 s.
