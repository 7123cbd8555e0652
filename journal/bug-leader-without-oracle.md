# A leader without a route to the oracle kept leading

**Found by** an independent tester (a model) of network faults. [blocked-links.md](blocked-links.md) had named the limit.

**How it showed.** A node that reached none of the five metadata nodes got its leadership back after a restart. A `Put` then had no answer for 45 s, and `status` said healthy.

**Cause.** A new leader parks prewrites until the oracle answers, and no transfer considered that.

**Fix.** Probes say whether the sender gets answers from the metadata leader, which its reports test every second. A node that gets none for 20 ticks while a peer does is
[blocked](bug-leader-with-hung-storage.md). The comparison tells a blocked link from an outage of the oracle, the objection to this option in blocked-links.md. A preferred
node without such answers gets no leadership back. `status` now asks the nodes that do not report too, so it can name the cause.

**Wrong guess.** The first version presumed the oracle reachable until a search had failed. After an immediate restart, the node led again within 130 ms. It now needs an answer first.

**Also found.** The test of an outage moved two leaderships for another reason: restarted peers reported a round trip of 0, against which 2 ms was slow. A peer without a measurement is now no reference.

**Cost.** An unresponsive node delays `status` by 2 s for as long as it is down, and not only for its first seconds.

**Test.** `TestNodeWithoutRouteToOracleDoesNotLead`, `TestOutageOfOracleMovesNoShardLeadership`.
