# Two fresh seeds of the simulator required progress that no cluster can make

Found by a run from seed 70109000. Both seeds replay at 1e86577, and pass there with the fixes. The simulator was wrong in both.

| seed | symptom | cause | fix |
| --- | --- | --- | --- |
| 70118776 | No commit within 3 s of a restart. | A lost voter of the metadata group still counted as live after 1.25 s, so the check killed a second of three. `primakv status` asks each node, but the simulator used only the reports. | The cluster has not recovered while a lost node counts as live. |
| 70118343 | A shard had no leader after the faults. | One outcome record was damaged on all three replicas, which noticed it only after the wait for recovery, when the outcomes were asked again. | The existing rule for a record without an intact copy also applies after that step. |
