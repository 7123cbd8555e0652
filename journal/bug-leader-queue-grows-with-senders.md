# A leader's queue grows with the number of its senders (open)

**Found by** restoring the bound of 50 ms in `TestOverloadKeepsTheCapacityAndSharesItEqually`, which had been relaxed to the implementation's own floor.

**Symptom.** With the shard windows alone, a model leader's queue is 319 ms at 200 overloading senders. It is within the bound at 24.

**Cause.** A shard's window stays at 16 requests or more.

**Not fixed.** A lower floor met the bound before, but [starved single senders on the fleet](client-window.md#mistakes-found-later): transactions that have
waited for another shard bypass the window, and can use all of a small limit. A fix must first reserve part of the limit for the window's own waiters. That was not attempted.

**Test.** The case of 200 senders is an expected failure.
