# The test of a damaged metadata group could precede its first checkpoint

- Found by CI. `TestMetadataGroupDamagedOnEveryNodeIsRepaired` found no table to damage on one node.
- Cause: a replica takes a checkpoint at a random distance in the log, and the test assumed that its load always led to one.
- Fix: the setup writes until each node has that table. The fault and the checks are unchanged.
