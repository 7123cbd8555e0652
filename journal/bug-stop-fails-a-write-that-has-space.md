# A stop reported a full disk although space had been freed

**Found by** an independent reviewer (a model) of the tests.

**Symptom.** The cleanup of `TestLargeLogIsCheckpointedAfterAnotherProgramFillsTheDisk` frees 20 GiB and closes the node. `Close` returned "node stopped because the disk ... is full".

**Cause.** A waiting write checked for a stop after its failed attempt, which could have begun before the space was freed.

**Fix.** Only an attempt that begins after the stop ends the wait.

**Test.** `TestWriteSucceedsIfSpaceIsFreedBeforeAStop` fails without the fix.

**Cost.** A stop on a full disk can take one more retry interval, 50 ms.
