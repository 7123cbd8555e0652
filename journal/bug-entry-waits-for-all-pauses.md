# An `Update` of many keys waited until none of them was paused

**Found by** an independent tester (a model) of the transaction core.

**How it showed.** Each of 48 keys had one writer without `WithRetryOf`. An `Update` of all keys waited up to its deadline of 20 s, and the writers lost 87% of their rate meanwhile.

**Cause.** Its entry made the writers conflict, so each key got its own pauses. The grant needed an instant without any, which had a probability of (5/6)^48.

**Fix.** An entry that is first in all of its queues waits for pauses no longer than one of them lasts.

**Cost.** Its grant can cut short a pause that began during that wait.

**Test.** `TestUpdateOfManyKeysDoesNotWaitForAllOfTheirPauses`.
