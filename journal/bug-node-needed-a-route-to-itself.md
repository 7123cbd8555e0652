# A node that could not dial its advertised address served no transaction

**Found by** an independent tester (a model), as a suspicion from reading the code.

**Symptom.** On a single node whose advertised port refused its own connections, as behind a NAT without hairpinning, every gateway call got `unavailable`.

**Cause.** The gateway and the node's routers reach their own node through its advertised address.

**Fix.** The listener's address is dialed as the last address of the node's own name.

**Failed attempts.** Changing only the gateway left reads timing out. Dialing the listener *instead* passed the test, but a process with a copied
`--advertise` would then no longer reach the node that owns the address, which its detection needs.

**Test.** `TestGatewayServesWithoutARouteToItsAdvertisedAddress` in `internal/server`.
