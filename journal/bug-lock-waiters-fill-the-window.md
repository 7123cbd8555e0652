# Reads behind one lock blocked a client's other transactions on the shard

**Found by** an independent tester (a model) of the clients, with 2,000 reads of a key that a prepared transaction had locked.

**Symptom.** 132 to 145 of 200 writes of other keys timed out or got `ErrOverloaded`, while those of a second client took 20 ms.

**Cause.** The leader answers each waiting read with `BLOCKED` every 500 ms. The router counted each repeat in the shard's window again,
until a later request was answered, and the full window let no later request start.

**Fix.** A call counts in the window only from its first dispatch until it first leaves the leader's queue.

Restoring the deleted tests of blocked clients showed the same in the client's window. A new client starts at 16 transactions, and doubled that only once per second
while all waited for a lock: 15 of 200 writes still failed. It now also doubles as soon as the leaders have answered later requests than all of its reads in progress. None failed then.

**Still open.** After a sudden burst of 1,000 such reads, a new client's next transaction waits 2.0 s in the simulator, or 5.7 s with a delegate. An idle router pings rarely, and a delegate reports no lock waits.
A shorter stall timeout was not tried, because it [collapsed overloaded clusters](client-window.md#attempts) before.

**Cost.** The shard's window does not limit repeats. Each waiter sends two per second. A client without a delegate runs a timer every 25 ms while its window is full.

**Tests.** `TestRepeatsOfBlockedCallsDoNotFillTheWindow` in `internal/router`; `TestSteadyReadsBehindALockDelayNoWriteOfANewClient` and the expected failure
`TestBurstOfReadsBehindALockDelaysNoWriteOfANewClient` in `test/sim`.
