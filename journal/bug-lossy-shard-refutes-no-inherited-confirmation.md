# A proven loss refuted no earlier confirmation if its shard had become lossy

**Found by** a reviewer (a model) from the code, and confirmed with a test.

**Symptom.** The operator confirmed an old copy, and the command was interrupted before its audit. Another failure then made shard 1 lossy in the plan of the next run.
Its audit proved that loss, but the report omitted shards 5 and 7, which had rested on the same confirmation and which an uninterrupted run reports.

**Cause.** Only a loss that the current plan did not expect refuted the [inherited confirmations](bug-takeover-reopens-a-refuted-shard.md).

**Fix.** A loss refutes them if the interrupted run did not expect it. An inherited shard stays in `confirmed_shards` when it becomes lossy, so that a third run decides alike.

**Cost.** The proof may stem from the later failure alone. The report then names intact shards as possibly lossy.

**Version 4.** Its map has no such list, so a third run missed the refutation if the second was also interrupted before its audit. A run that inherits an unaudited recovery and makes another shard lossy
now stores all shards as lossy. Its own report stays exact, but if it does not finish, the next run needs a flag and reports all shards. An open shard shows that an audit has run.
Letting every proof refute would have cost that after a single interruption.

**Test.** `TestLossOfALossyShardRefutesTheConfirmationOfAnInterruptedRun` failed at both versions, and with two interruptions at version 4. Its first draft passed, because all shards had got a third voter and became lossy together.
