# Reads behind one lock blocked a client's other transactions on the shard

**Found by** an independent tester (a model) of the clients, with 2,000 reads of a key that a prepared transaction had locked.

**Symptom.** 132 to 145 of 200 writes of other keys timed out or got `ErrOverloaded`, while those of a second client took 20 ms.

**Cause.** The leader answers each waiting read with `BLOCKED` every 500 ms. The router counted each repeat in the shard's window again,
until a later request was answered, and the full window let no later request start.

**Fix.** A call counts in the window only from its first dispatch until it first leaves the leader's queue.

**Cost.** The window does not limit repeats. Each waiter sends two per second.

**Test.** `TestRepeatsOfBlockedCallsDoNotFillTheWindow` in `internal/router`.
