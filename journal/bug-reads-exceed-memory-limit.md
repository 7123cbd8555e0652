# Reads of large values by many clients exceeded the memory limit

**Found by** an independent tester (a model) of the fixes to the gateway. 60 Go clients with 50 goroutines each read values of 1 MiB from one node with `--memory-limit 256MiB`. Its peak was 869 to 1,341 MiB.

**Cause.** The first guess was that unsent responses had no bound across connections. Such a bound alone changed nothing (999 and 1,391 MiB). A heap profile showed 834 MiB of results of forwarded reads,
which waited for the delegate's loop. Nothing bounded that backlog, and the limit on a connection's unsent responses did not recognize a forwarded result.

**Fix.** The delegate's backlog holds at most 16 MiB of results, beyond which it repeats the reads, and from 4 MiB its requests to its own node wait. A large forwarded response is deferred like a direct one.
While the unsent responses of all clients exceed their budget, only a connection without a backlog gets more. A run of requests ends as soon as its connection is full.
The tester's load then peaked at 157 to 172 MiB.

**Still open.** On three nodes that each use 32 cores, 1,800 readers took nodes to between 236 and 339 MiB, down from between 289 and 515 MiB. Their heaps held 83 to 128 MiB, so the rest is probably
[garbage](bug-garbage-exceeds-memory-limit.md). `TestReadsOfLargeValuesByManyClientsStayWithinTheMemoryLimit` marks this as an expected failure.

**Cost.** A discarded result is read and perhaps transferred again. Each written frame takes its queue's mutex once more. No load of large values completed fewer reads; small values were not measured.

**Tests.** `TestResultsThatWaitForTheDelegateAreBounded`, `TestStalledReadersShareTheBufferLimit`.
