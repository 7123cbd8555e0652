# Reads behind one lock blocked a client's other transactions on the shard

**Found by** an independent tester (a model) of the clients, with 2,000 reads of a key that a prepared transaction had locked.

**Symptom.** 132 to 145 of 200 writes of other keys timed out or got `ErrOverloaded`, while those of a second client took 20 ms.

**Cause.** The leader answers each waiting read with `BLOCKED` every 500 ms. The router counted each repeat in the shard's window again,
until a later request was answered, and the full window let no later request start.

**Fix.** A call counts in the window only from its first dispatch until it first leaves the leader's queue.

Restoring the deleted tests of blocked clients showed the same in the client's window. A new client starts at 16 transactions, and doubled that only once per second
while all waited for a lock: 15 of 200 writes still failed. It now also doubles as soon as the leaders have answered later requests than all of its reads in progress. None failed then.

**Bursts.** After a sudden burst of 1,000 such reads, a new client's next transaction still waited: `"2.05s" is not less than "1s"` in the simulator, and 6.42 s with a delegate. The client inferred a lock wait from a ping,
which an idle router sends rarely, and a delegate reported none. A shorter stall timeout was not tried, because it [collapsed overloaded clusters](client-window.md#attempts) before.
A leader now answers `QUEUED` with `is_lock_wait` to a read or scan that has waited 25 ms for a lock, and a delegate passes that on. A client with a delegate uses it only at a limit of 16 or more,
so that thousands of overloading clients do not raise their limits for ordinary lock waits.

**Cost.** The shard's window does not limit repeats. Each waiter sends two per second. Each wait above 25 ms costs one more response. A client runs a timer every 25 ms while its window is full.

**Tests.** `TestRepeatsOfBlockedCallsDoNotFillTheWindow` in `internal/router`; `TestSteadyReadsBehindALockDelayNoWriteOfANewClient` and
`TestBurstOfReadsBehindALockDelaysNoWriteOfANewClient` in `test/sim`; `TestReadBehindALockIsReportedOnce` in `internal/shard`.
