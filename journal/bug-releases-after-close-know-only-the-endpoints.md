# The releases that outlasted `Close` needed a configured endpoint

**Found by** an independent tester (a model) of the clients, as a gap of [an earlier fix](bug-close-drops-releases.md).

**Symptom.** A worker's only endpoint had stopped, and its `Close` timed out in a second outage. Jobs that it had never received kept their attempt, although its process ran and the cluster served again.

**Cause.** The client that continues the releases dialed only the endpoints of `Open`.

**Fix.** It starts with the newest cluster map of the closed client, so it reaches the same nodes.

**Cost.** The releases move to it only once `Close` has stopped the first client, up to 2 s later.

**Test.** `TestReleaseAfterCloseNeedsNoConfiguredEndpoint` failed before.
