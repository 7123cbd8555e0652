# Large cross-shard transactions deadlocked on lock memory

**Found by** an independent tester (a model) of [the fix for concurrent overdrafts](bug-concurrent-overdrafts-exceed-memory-limit.md), which exposed it.

**How it showed.** Four concurrent updates of 2 x 50,000 disjoint keys, on shards of two leaders with 256 MiB, waited until their deadline without any fault.
Another client put 600 KB twice a second on a shard of the third node.

**Cause.** Two transactions each held 14 MiB from different leaders. Since that fix, the older one needs the second overdraft for its other half.
That required a stall, which meant that the node had released no large lock at all for 3 s. The replicated locks of the other client prevented both the stall and the refusal.

**Fix.** Each waiter counts only the releases that it waits for: of reservations granted before its wait, and of older transactions. Both sets are finite.
3 s without one is a stall, and starts the second overdraft. If that grants nothing four times in a row (12 s), the prewrite is refused. The refusal after 3 s still requires that nothing at all was released,
so a bulk load beside one slow transaction is not refused earlier. The bounds of both overdrafts are unchanged.

The tester's script deadlocked in its fifth round before the fix, and passed 32 rounds after it; the slowest update took 18 s.

**Rejected without a run.** Counting the releases of what was held at the start of each interval: a continuous writer always holds something then.
Counting only the grants from before the wait: the end of a long queue would report a stall while the queue advances.

**Cost.** Each release visits the waiters once more, and the second overdraft can start more often. Bulk loads on 3 nodes of 256 MiB with 32 shards, 3 runs each on a busy machine, in which every update committed:

| load | before | after |
| --- | --- | --- |
| 32 concurrent updates of about 16,000 keys, refusals | 0, 0, 0 | 0, 0, 0 |
| then 12 concurrent updates of 2 x 50,000 keys, refusals | 8, 2, 12 | 8, 0, 6 |
| highest peak of a node, MiB | 275, 274, 231 | 237, 246, 259 |

The second load could exceed the memory limit, with and without this fix, for [other causes](bug-checkpoints-of-many-locks-exceed-memory-limit.md).

**Tests.** `TestUnrelatedReleasesDoNotPreventTheSecondOverdraft` failed with `does not contain "20: error BLOCKED"`, and `TestOnlyAwaitedReleasesProlongAWaitBeyondTheLastProgressCheck` got no refusal.
`TestWaiterAwaitsOnlyEarlierGrantsAndOlderTransactions` checks the count.
