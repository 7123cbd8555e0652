# Queries between shards never finished at a round trip above 1 s

- Suspected in a review (by a model) of the search for lost commits, and reproduced in a test of one shard with a latency of 1.5 s: a lock check, a search and the confirmation of a `Finalize` decided nothing.
- Cause: each query timed out after 1 s, which discarded its answer.
- Fix: they, and the query for a watch, use the 5 s of lock resolution, which is also the timeout of a client's request.
- Cost: beside an unreachable shard, such a request fails after 5 s instead of 1 s.
- Test: `TestQueriesToOtherShardsOutlastALongRoundTrip` (`undecided after 10 queries`). It does not cover the query for a watch.
