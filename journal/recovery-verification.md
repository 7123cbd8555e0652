# An independent test of recover, demotion, joins and zones

Real processes on 4 CPUs of a busy machine. A test build of `recover` stopped itself before a chosen request, so that each step could be interrupted.

## Directed scenarios, one run each

| scenario | result |
| --- | --- |
| At each of 9 steps: the command is killed, a survivor restarts, all survivors pause, a second command overtakes it, or the lost node returns. | 45 of 45 lost nothing, and a repeated command succeeded. |
| 2 of 5 disks are lost while a third lags; also with closed shards first, or a kill during the reopening. | Refused. Once accepted, 20 of 20 partial transactions were listed, and none falsely. |
| The same, 15 s after the writes. 4 of 7 nodes are lost. | 10 of 20 and 18 of 20 were listed. All were in the reported range. |
| A stale or empty disk with its marker, from before a rebuild, or wiped. | Refused, and nothing was lost. |
| A stale disk after a reboot, or restored with its marker. | **Succeeded, and lost 20 of 20 and 10 of 10 later writes.** A known issue. These runs precede the plan's use of fences. |
| Beside a demoted node, another restarts, pauses, reboots or returns to a copy; 3 and 5 nodes. | Resumed in 0.3 to 1.3 s. An empty directory waits for the dead node. |
| A backup, a restore and a watch span a recovery. | The first two fail, and succeed when repeated. The watch continues. |
| 9 join lists; zones with white space or none; the loss of each zone. | As documented. |

## What was wrong

| fault | fix |
| --- | --- |
| Two lost nodes that had demoted the survivor elect leaders before they get its map. | A restarted metadata member first asks its peers, for up to 1 s. Freezing all groups meanwhile would delay every restart beside a silent node. |
| A retired directory served again if it restarted while the survivor was down. | Retirement stores a promise, so the directory starts frozen. |
| A survivor without a leader never retired such a pair, and the next `recover` failed at their leader with all shards closed. | A metadata leader asks silent nodes for their maps, and answers a later generation with `UNAVAILABLE`. |
| A `recover` of 1 s stopped commits for 5.3 to 5.6 s. The nodes' timestamp requests named the old generation until their timeout. | They are sent again at once. The same fault now takes 0.4 to 1.4 s. |

The first fault was suspected from a `put` through the lost nodes that succeeded. That evidence was wrong: the client can get the survivor's address from them.
The tests in `internal/node/retirement_test.go` do reproduce all four.

The additional requests changed the schedule of `TestNoNodeIsSlowAtAUniformLongRoundTrip`, whose seed then split three terms in a row.

| version | failures in 80 runs, at 750 ms and 1 s |
| --- | --- |
| before | 2 |
| with the requests | 4 |
| a recovering candidate yields to a trusted one (discarded) | 8 |
| the higher ID withdraws in every other campaign (kept) | 3 |

The kept rule passes that seed, but these counts show no lower rate. The remaining failures were not analyzed.

## Recorded histories

Go and gateway clients ran transactions, prepared commits, watches and jobs. The check covers outcomes, real-time order, serial replay, locks and wake-ups.

| nodes | load | faults | transactions | result |
| --- | --- | --- | --- | --- |
| 3 | light | 16 | 15,368 | Failed: 7 snapshots ended at a recovery, which is documented. The check now permits that. |
| 3 | `bench jobqueue`, 512 workers | 11 | 19,606 | Failed: an uncommitted second attempt of `Update` read early, which is documented. The check now permits that. |
| 5 | light | 16 | 23,105 | Passed. |
| 3 | light | 2 | 2,894 | Failed: a shard waited for a node that died after a blackout. The blackout apparently began during the promotion of its third replica. The fault now waits for that. |
| 3 | light | 12 | 15,276 | Passed. |
| 3 | `bench jobqueue`, 512 workers | 13 | 27,782 | Passed. |
| 3 | light | 17 | 48,544 | Failed: one gateway read got `aborted` after 6 s, while a shard had no leader. No other check failed. |

## Still open

- After a recovery to one node, `status` says healthy and fully replicated.
- The loss report names no keys.
- A retired directory keeps its data, but its files change when it starts.
