# The small frames of many clients exceeded the memory limit

**Found by** a model that read the known limits, and reproduced by another.

**How it showed.** 2,000 clients that each wrote 120 KiB at a time to one shard took its leader to 361 MiB, at a limit of 256.

**Cause.** A frame of up to 128 KiB was read before it waited for the budget of unhandled frames, so each connection held one outside any budget.

**Fix.** A client's frame of 8 KiB or more first waits for a budget of its own, and stays in the socket meanwhile. The leader now peaks at 187 to 207 MiB.
A frame that stalls loses its reservation but continues. Closing its connection, as for large frames, would fail clients on slow links whenever others keep the node busy.

**Cost.** Such a frame takes one more reservation, which was not measured. Senders below 64 KiB/s can still hold one frame each outside the budget.

**Not reproduced.** 2,000 writers of 80 KB on one client had once fallen to 3 commits/s on a busy disk. One run now committed 420/s, with a peak of 187 MiB.
The scenarios `large-reads` and `large-transactions` had no failed transaction in one run each, with 3 nodes and 1,000 transactions/s on 4 CPUs.

**Tests.** `TestWritesOfMediumValuesByManyClientsStayNearTheMemoryLimit` measured the 361 MiB. It allows 5/4 of the limit, since the load was measured only on 4 CPUs. `TestSmallFrameOfAClientIsNotReadWithoutMemory` and
`TestStalledSmallFrameBlocksNoOtherAndStillCompletes` check the two rules.
