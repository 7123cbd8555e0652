# A client that could not reach one node committed nothing

**Found by** an independent tester (a model) of network faults.

**How it showed.** With the link between a client and the metadata leader blocked, 16 of 16 transactions failed after 45 s. With that node cut off from everybody, all committed.

**Cause.** Only nodes used [relays](blocked-links.md), and a client certificate could not.

**Fix.** Clients, gateways and commands use relays, also for watches. The relay checks a request against the sender's role as a leader would. A client relays only once the leader's node
has answered it nothing for 1 s, so the clients of an overloaded leader do not double their load.

A relay used to repeat a request itself, and so would have kept one behind a lock after its client was gone, and ended any other after 1 s. It now forwards once, returns
every response, and holds at most 32 MiB.

**Cost.** A client's first request to each affected group waits over a second; the 16 transactions took 3 s. Later ones take one more hop.

**Test.** `TestClientsCommitWithoutLinkToOneNode`, `TestClientRelaysCallsAndPollsToSilentLeader`, `TestClientDoesNotRelayToLeaderThatResponds`, `TestRelayReturnsEveryResponseAndRepeatsNothing`, `TestRelayBoundsItsMemory`.
