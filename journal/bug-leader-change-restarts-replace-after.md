# Each change of the metadata leader restarted `--replace-after`

- Found by an independent tester (a model) of the operator's tools. While the preferred metadata leader restarted every 12 s, a dead node kept its replicas for 85 s with `--replace-after 20s`.
- Cause: a new leader measured each node's downtime from the start of its term.
- Fix: the entry of each tick holds the downtimes of the nodes that are not live, and a new leader continues them. Time without a leader is not counted, so a
  restart of the whole cluster makes no node dead. The field is an addition to the metadata state, whose format version is unchanged.
- Test: `TestDeadNodeIsReplacedOnTimeDespiteMetadataLeaderChanges`.
