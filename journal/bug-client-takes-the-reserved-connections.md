# A client certificate could take the connections of nodes, administrators and probes

**Found by** an independent tester (a model) of the gateway.

**Symptom.** Calls of `Wait` with the header `Primakv-Priority` took every connection. `/healthz` and `status` failed on all nodes.

**Cause.** The limiter believed the header, for any role and path. `Primakv-Sharing` likewise exempted any connection from the clients' memory budgets.

**Fix.** Priority needs the role `node` or `admin` and the transport's path, and sharing the role `node`.

**Tests.** `TestOnlyNodesAndAdministratorsUseTheReservedConnections`, `TestOnlyNodesAreExemptFromTheBudgetsOfClients`.
