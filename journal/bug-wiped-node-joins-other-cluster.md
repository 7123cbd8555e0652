# A wiped node joined another cluster through an outdated `--join` entry

**Found by** an independent tester (a model) of membership changes.

**Symptom.** About every second wipe, the node registered with the cluster that had reused a removed node's address. Clients with that node among their
endpoints then found no key.

**Cause.** A node joined the first initialized peer, and a client took the cluster of the first endpoint that answered.

**Fix.** A node asks all of its `--join` peers. Of several clusters it joins the only one that has its address, or else exits. It then talks to no other
cluster, so a reused address cannot divert its registration. Clients and commands compare the clusters of their first 16 endpoints, and refuse two.

**Cost and limits.** `Open` with several endpoints takes one more round trip and a connection to each. A silent endpoint delays it by 200 ms, or by 1 s without
a majority of answers. An endpoint or peer that stays silent cannot be compared: if only the foreign one answers, it is used.

**Tests.** `TestWipedNodeJoinsItsOwnClusterDespiteAnOutdatedJoinPeer`, `TestNewNodeStopsIfJoinNamesTwoClusters` and
`TestNewNodeDoesNotRegisterWithAnotherClusterAtAReusedAddress` in `internal/node`; `TestOpenRefusesEndpointsOfTwoClusters`;
`TestEndpointsOfTwoClustersAreRefused` in `internal/admin`.
