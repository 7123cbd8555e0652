# A shard stays stopped if only a removed replica can read a key (open)

- Found by the simulator, on 1 of 6,000 fresh seeds (80109312). It has not been reproduced on real processes.
- Two removals left shard 4 with two voters. The same key then became unreadable on both. One removed replica still had its checkpoint, in which another key was damaged. The shard did not recover.
- Cause: the leader's assembly of a checkpoint found no readable copy of the key among the members. The simulator counts the removed replica's copy, and so expects a recovery.
- No fix has been attempted. The simulator's rule is unchanged.
- Test: `TestShardRecoversFromTheCopyOfARemovedReplica`, an expected failure.
