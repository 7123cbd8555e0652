# After a superseded majority had run, the advice of `status` never ended the outage

- Found by an independent tester (a model) of recovery: with all three nodes live and no group serving, `status` advised waiting or `recover`, which changed nothing.
- Cause: the diagnosis had no case for a majority whose logs end in an earlier epoch than the latest log.
- Fix: `status` names those replicas, and the procedure of the operations guide. The same state exists briefly after any forced election, so the advice applies only if it lasts.
- Test: `TestShardWithASupersededMajorityNamesTheNodesToEmpty` failed with the action `wait for the election; ...`.
