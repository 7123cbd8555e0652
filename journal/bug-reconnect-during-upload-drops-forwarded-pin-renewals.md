# A reconnection during a long upload dropped forwarded pin renewals

**Finder.** An independent tester (a model) of 5fd5c74.

**Symptom.** A client with a small load share uploads 3 MB to each of three nodes at 1 Mbit/s, and its connections are reset
once. Its snapshots expired in 2 of the tester's 6 runs. No data was lost.

**Suspected cause.** The renewal is in a `ForwardRequest` for the delegate shard. `Router.Send` dropped it while that shard had
no known leader, and the ping waited behind the repeated prewrite. A unit test confirms the drop, but not that it caused those failures.

**Attempt.** During a search, `Send` decoded a `ForwardRequest` with `is_heartbeat`, and sent it to all replicas if it held a
pin renewal. The scenario passed 8 of 8 runs with that change, but also 6 of 6 on 9ab520a without it, on a loaded machine.
The runs therefore show no benefit, and no time remained for more. The change was not landed then. It also needed a size limit,
because a relay would decode its clients' requests.

**Fix.** That change, for a forwarded request of at most 64 bytes. The tester's scenario was not rerun, so the drop is fixed, but still not proven to be its only cause.

**Cost.** During a search, a client with an unacknowledged renewal sends each replica of the delegate shard two small requests per second.

**Test.** `TestForwardedPinRenewalIsSentWhileNoLeaderIsKnown` saw no request before the fix.

**The independent fix of 951f97ec.** A client always has the address of a [proxy](proxy.md) or is direct, so `Send` drops no renewal. The tester's scenario was not repeated.
Its test is `TestProxiedPinRenewalIsSentWhileNoLeaderIsKnown`.
