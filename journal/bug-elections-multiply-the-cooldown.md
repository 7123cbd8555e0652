# Elections during one fault multiplied a node's cooldown

**Found by** `TestMovesUnderSlowSyncsAndDamage`, which expects the preferred leader within a minute of 30 s of faults.
Seeds 3 and 31 took 150 and 156 s. 6de2e5db passes all of 400 seeds.

**Cause.** A node that was slow as a leader quadrupled its decay time, also while it was still unfit. Crashes and moves
made a node with slow syncs lead three times within 30 s, which raised its cooldown from 10 to 39 to 155 s.
6de2e5db counts a relapse only after the previous cooldown has ended.

| option | result |
| --- | --- |
| Let the test wait for any cooldown. | Wrong: it was tried first, and hid the regression. |
| Count no relapse while a node is unfit. | Not tried: unfit replicas would take turns as the leader. |
| Count a fault of an unfit node as a relapse only once per cooldown. | Chosen. The longest wait in 400 seeds is 37 s. |

A slow host without a fault is rated as before.
