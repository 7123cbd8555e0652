# A slow or distant `Update` starved

**Found by** an independent tester (a model) of scale.

**How it showed.** A client 70 ms away, or a function of 120 ms, failed every attempt on a key with two other writers.

**Cause.** A turn ended after a fixed 100 ms.

**Fix.** The timeout doubles with each attempt, up to 2 s or twice the duration of the previous turn. The distant client now commits in 4 attempts. A function of 2.5 s still starved in the simulator, because a late `ReleaseTurn` ended the next attempt's turn. Both requests now name their attempt.

**Cost.** A holder that dies after many attempts delays the key for longer than 100 ms.

**Rejected.** Heartbeats for turns: a function that hangs would stop the key for good, and the gateway has no process that could send them.

**Tests.** `TestNoContenderStarves`, and the script `turn_priority`.
