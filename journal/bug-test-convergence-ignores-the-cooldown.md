# A test of random faults expected the preferred leader during its cooldown

**Found by** a search of new seeds: `TestRecoveryOfCurrentDisksLosesNothingUnderRandomFaults` failed about 4% of them, also at c4ec086.

**Cause.** Four minutes of lost and delayed messages make a node slow repeatedly, and each relapse doubles its cooldown, up to the documented 320 s. In seed 47 every replica had every value, and the
preferred node led 70 to 80 s after the last fault. The test waited for a minute.

**Fix.** The test was wrong. Its minute still applies to the members, their trust and their values, and to the leadership unless the leader knows the preferred node to be in its cooldown.
The cooldown must then end in the documented time, and the preferred node must lead.
