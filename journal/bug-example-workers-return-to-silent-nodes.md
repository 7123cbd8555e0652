# The example workers returned to silent nodes during an outage

- Found by an independent tester (a model) of the clients: with 2 of 5 nodes paused, the Node.js worker ran 0 of 30 healthy jobs in 40 s.
- Cause: each failed probe of a job's shards moves a worker to the next endpoint, and its next `Scan` waited 20 s if that was silent.
- Fix: a worker moves to the next endpoint that answers `/healthz` within the timeout of a probe. Both workers then ran all 30 jobs within 20 s.
- Rejected: staying on a node after a failed probe, or remembering silent ones. Either can keep a worker on a node that is cut off from the others.
- Cost: one more request per change of the node, and about 250 ms per silent node.
- Test: `TestExampleWorkersDoNotReturnToASilentEndpoint`, which failed for both workers with a second `Scan` at the silent endpoint.
