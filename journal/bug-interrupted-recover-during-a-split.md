# An interrupted `recover` during a split

## Problem

The takeover and the bounds of a loss were written for a fixed set of groups, and the splits for a `recover` without them.
Two simulations now stop at a random step of three splits, lose one node or two, and kill the command at a random one of its requests.

The stored lists `source_node_ids` and `committed_floors` were the suspects, and are sound: no split begins while a recovery is unfinished. The tests found three other faults.

| fault | seeds | fix |
| --- | --- | --- |
| A frozen node adopted the map of a new split after its answer to the freeze. It refused the plan for having too few groups, while the others had started it. Every later plan derives from that one. | 2 of 1,500 | A node with a promise adopts no further group. |
| The first plan ends the bootstrap of an empty child. If its source missed the start, the next plan took that child for lossy, so no takeover finished, and the operator had to accept a loss. | 1 of 150 | The earlier verdict on a pending child stands while its source has not started that generation. |
| The parent lost a transaction of which the child had copied a key. A copy has no transaction records, so the report neither listed it nor said that it was incomplete. | 3 of 150 | The report is incomplete if a lossy parent may end before its split. |

## Options

For the first, the node could accept a plan with fewer groups. It may then hold a replica of a group that its map lacks, which the rest of the code excludes.
For the second, a stored flag for an empty child would also cover a source that crashes between its map and its first entry. That needs a second failure, and ends with `--accept-data-loss` and no loss.

With the three fixes, 1,500 seeds of each test pass.

## What remains

If only one survivor has created the child at the freeze, the child restarts with one voter, and accepts no key until it has a second. If that node restarts or loses its disk first,
the split waits for another `recover`. One of 2,600 random seeds with splits wiped that node, and the simulator now counts a loss as repaired only once each group has two voters.
In one of 2,500 further seeds, 530000618, that replica was damaged, which stalls the split for good (`TestSplitFinishesAfterDamageToTheOnlyReplicaOfItsChild`).
Restarting the child on all survivors would need each to replace its replica during the start. That was not built.

## Wrong guesses

23 of the first 28 failures were different checksums or remaining locks. The test had compared the replicas while its writer still ran.

`TestInterruptedRecoverWithdrawsItsFreezeAtVersion4` seemed to leave a node frozen. The node had resumed, but its cached report showed the freeze for another 132 ms.
A node now refreshes its report before it acknowledges a withdrawal.
