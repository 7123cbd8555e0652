# A new node never joined through a load balancer that led to itself

**Found by** an independent tester (a model). The only `--join` address was a round-robin TCP proxy, or a name with several addresses, that led to the new node first. The node was not ready after 45 s.

**Cause.** All polls used one connection, and the node recorded the address as its own alias for good. A name was always dialed in the resolver's order. An alias that led to another empty node blocked it as well.

**Fix.** If an empty node answers at an address that it does not advertise, the poller closes that connection, and the next dial starts with the name's next IP address.
An own alias at which an initialized node answers counts as a peer again.

**Rejected.** Closing the connection at once could fail the probes of a concurrent attempt to join, in every attempt. It is closed between two polls, and never during an attempt.

**Cost.** Until its cluster is initialized, a node dials each polled alias about twice a second. A balancer that always selects the same node still leads nowhere else.

**Tests.** `TestNodeJoinsThroughALoadBalancerThatFirstLeadsToEmptyNodes` timed out before the fix. `TestRedialStartsWithTheNextAddressOfAName` covers names.
