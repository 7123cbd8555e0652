# Reads of large values by many clients exceeded the memory limit

**Found by** an independent tester (a model) of the fixes to the gateway. 60 Go clients with 50 goroutines each read values of 1 MiB from one node with `--memory-limit 256MiB`. Its peak was 869 to 1,341 MiB.

**Cause.** The first guess was that unsent responses had no bound across connections. Such a bound alone changed nothing (999 and 1,391 MiB). A heap profile showed 834 MiB of results of forwarded reads,
which waited for the delegate's loop. Nothing bounded that backlog, and the limit on a connection's unsent responses did not recognize a forwarded result.

**Fix.** The delegate's backlog holds at most 16 MiB of results, beyond which it repeats the reads, and from 4 MiB its requests to its own node wait. A large forwarded response is deferred like a direct one.
While the unsent responses of all clients exceed their budget, only a connection without a backlog gets more. A run of requests ends as soon as its connection is full.
The tester's load then peaked at 157 to 172 MiB.

On three nodes of a busy machine, 1,800 readers still reached 255 to 301 MiB. Profiles showed only the copies of values, 5 GB in 15 s, which outran the collector.
A large read above the soft limit now starts a collection, during which large reads stay queued and a delegate makes its clients read directly. The peaks were then 152 to 200 MiB.
Without that, `TestOnlyLargeReadsWaitForACollectionAboveTheHeapLimit` failed with `"1000" is not less than "1000"`. A queued read also delays the later requests of its connection to that shard.
On several threads that test could fail in the same way when each collection ended before its check, so it runs on one.

**Cost.** A discarded result is read and perhaps transferred again. Each written frame takes its queue's mutex once more. No load of large values completed fewer reads; small values were not measured.

**Tests.** `TestResultsThatWaitForTheDelegateAreBounded`, `TestStalledReadersShareTheBufferLimit`, `TestReadsOfLargeValuesByManyClientsStayWithinTheMemoryLimit`.
