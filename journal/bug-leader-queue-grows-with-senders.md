# A leader's queue grew with the number of its senders

**Found by** restoring the bound of 50 ms in `TestOverloadKeepsTheCapacityAndSharesItEqually`, which had been relaxed to the implementation's own floor.

**How it showed.** With the shard windows alone, a model leader of 10,000 requests per second held 16 per sender: `"3196" is not less than "500"` at 200 senders, 15,996 at 1,000 and 63,354 at 4,000.

**Cause.** A shard's window stayed at 16 requests or more. A floor of 1 had [starved single senders on the fleet](client-window.md#mistakes-found-later), because transactions that have
waited for another shard bypass the window. They can fill a large one too: in the model, 18 waiters had piled up (`"18" is not less than "5"`).

**Fix.**

- After a whole round with a queue delay above 20 ms, the limit may fall below 16, by at most half per round, down to 1/32. A fraction is a pause after each response, of at most 1 s.
- The first waiter starts after two round trips and pauses even without room, but only at a response, so a dead shard collects no requests.

In the model, the queue is now 20 ms at 200 senders and at most 30 ms at 1,000, whose shares differ by 10%. At 4,000 it reaches 51 ms, and shares over 10 s differ by a factor of 3.3.

**Failed attempts.** Pauses from the latest latency made the queue of 1,000 senders oscillate between 9 and 52 ms. The rule of large limits left shares that differed by a factor of up to 2 at 60 to 200 senders,
and with a full reaction to each round by 12 to 19 at 3,000 and 4,000. The constants were chosen on this model.

**Cost.** A timer per response at a limit below 16. Beside requests that no window limits, a queue delay that stays near 40 ms holds a sender to a few transactions per second on that shard.
Above about one sender per request per second of a shard's capacity, the queue grows again. On 3 real nodes with links of 50 Mbit/s, one client recovers from a burst as fast as before; many senders ran only in the model.

**Tests.** `TestOverloadKeepsTheCapacityAndSharesItEqually`, `TestLeaderQueueIsBoundedForThousandsOfSenders`, `TestRequestsThatBypassAWindowStarveNoWaiter`, `TestLimitRecoversAfterAnOverloadByManySenders`.
