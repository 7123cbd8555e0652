# `init` failed after one connection error

**Found by** a run of the test suite on an overloaded machine.

**How it showed.** Two gateway tests could not start their cluster: `activate cluster ...: unavailable: the connection delivers no data, although the peer accepts new ones`.

**Cause.** The client closes a connection that has stalled, which fails its calls. `Init` repeated its probes, but sent each preparation and activation once.

**Fix.** `Init` repeats an activation, which is idempotent, until its context ends. After an unanswered preparation it starts a new attempt with another cluster ID, as after a conflict.

**Cost.** If a node stops for good during `init`, the command fails at its timeout instead of at once.

**Test.** `TestInitRetriesAfterAConnectionError` closes the connection during each step. Before the fix it failed with `prepare the nodes: node ...: unavailable: the peer closed the connection`
and `activate cluster ...: unavailable: the peer closed the connection`.
