# A process could become trusted without a new fence

**Found by** restating the rules for the [election model](election-model.md#fences-and-a-former-process). Both gaps leave two processes of one node trusted. The tests
show the missing fence. That the stale process then elects a lagging leader follows from the model's mutants, and was not reproduced on replicas.

| gap | fix | test, which failed before |
| --- | --- | --- |
| An election raises fences for the voters that are untrusted in the pre-vote. One that lost its trust later, through the fence of its other process, still counted in the recovery quorum, and rejoined as an elector. | An untrusted vote counts, and spares its sender the rejoin's round, only if the election has fenced that run. | `TestRecoveryQuorumCountsNoUntrustedVoteWithoutItsFence`, `TestElectorThatLosesItsTrustAfterItsVoteNeedsANewFence` |
| A leader that ignores the vote request of a failed campaign still merges its fence. That is above each entry of the leader's term, so no later rejoin raised it. | A leader that knows a fence of a later term accepts no rejoin, and steps down. | `TestRejoinRaisesTheFenceAfterAFailedCampaign` |

**Cost.** One more election in each case.
