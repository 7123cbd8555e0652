# Retired nodes that are a majority serve while they reach no survivor (open)

**Found by** the project's own expected failure, and shown on real processes by an independent tester (a model) of the known issues.

**How it shows.** Node A is recovered alone with `--accept-data-loss`. B and C, which had demoted it, start again while A is paused. They serve old values, and acknowledge writes that
vanish when they reach A.

## No complete fix exists

In run 1, A crashes for good. In run 2, A is cut off at the same instant, and recovered alone. B, C and their clients receive the same messages at the same times in both runs, so they act alike.
The loss of one node must not stop the cluster, so they serve in run 1, and hence in run 2. The argument is unchanged if B and C restart in both runs, as long as a cluster with one long-dead node resumes by itself
after a power loss. It assumes only that A's recovery completes without B and C, and that they share no witness with it.

| option | verdict |
| --- | --- |
| A lease from A, or a witness on it. | A's crash becomes an outage. |
| After a restart of all metadata voters, wait for the demoted ones. | Closes only the variant with restarts, and not one in which the whole metadata group is lost. One dead node then turns every power loss or pause into an outage, against `TestLocalIsReadyWhileAJoinedNodeIsDown` and `TestCommitsResumeAfterAPauseOfAllRunningNodes`. |
| Wait only for a node that accepts connections but does not answer. | A hung machine does that too, and a recovered one may be off. |
| Never recover from a minority. | Two lost disks become a total loss. |

These were compared by reasoning, and none was built.

## What limits it

Lost nodes can serve a shard only with a majority of its voters, of which no survivor is intact. The plan calls such a shard lossy, so the operator has passed `--accept-data-loss` or `--close-lossy-shards`.
The refusal that names those flags now demands that the lost nodes never run again, and the result repeats it. A lost node retires at its first contact with a survivor,
and a client that has had a timestamp of the new generation refuses the old oracle.

**Test.** `TestLostMajorityThatReachesNoSurvivorServesNothing`, an expected failure.

## Verdict of an independent reviewer (a model)

**Proven.** The lost nodes receive no message that differs from those after a crash of the survivor. Any fix either stops the cluster at the loss of one node, or forbids the recovery from a minority.
