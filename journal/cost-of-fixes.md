# What the fixes since 2bce71a cost

`primakv bench jobqueue --workers 1024 --duration 15s` ran beside `primakv local --nodes 3 --shards 16`, on 32 AMD EPYC CPUs, alternately with 2bce71a.
No run had a failure or a violation. Nothing was tuned.

| commit | txn/s | 2bce71a | ratio of the medians | time that the CPUs waited for their host, per run |
| --- | --- | --- | ---: | --- |
| ba28c0d | 80,010, 86,257, 88,180 | 75,141, 86,471, 90,212 | 1.00 | up to 8 s |
| 49bf421 | 28,878, 16,854, 79,696 | 27,473, 30,383, 63,469 | 0.95 | up to 200 s |
| 4048975 | 74,303, 82,163, 83,910 | 72,056, 84,335, 88,689 | 0.97 | up to 21 s |
| 28cefac | 74,692, 74,620, 72,472, 73,643, 75,979 | 74,831, 83,475, 85,886, 83,831, 89,061 | 0.89 | up to 5 s |
| e4e86e1 | 74,738, 72,564, 76,717 | 83,632, 87,386, 85,168 | 0.88 | up to 4 s |
| 4b6b2f0 | 59,868, 62,779, 69,928, 60,671, 68,736 | 68,197, 58,418, 82,538, 87,706, 80,521 | 0.78 | up to 75 s |
| 9ab520a | 62,405, 66,607, 70,726, 69,762, 66,357 | 56,662, 76,728, 82,421, 63,903, 80,000 | 0.87 | up to 84 s |

The second series measured mostly its host, so it was repeated; the third has the same product code. The costs of single fixes, in delay or availability,
are in their `bug-*.md` files. The largest known one is for callers that all rewrite several of a few hot keys, and is in the changelog.

At 28cefac, the median p99 rose from 22.3 to 25.0 ms, and the client's CPU time from 79 to 87 µs per transaction. Which fixes cause that was not isolated.
The last two series had a noisy host. Their runs that waited for under 15 s had 68,736 to 70,726 txn/s against 80,000 to 87,706, a ratio of 0.85,
with a p99 of about 27 instead of 23 ms.
A series at bde8904 recorded only its counts, by mistake; its ratio of claims was 0.88.

One run of the scenario `mass-deletion` on a shared machine had no violation, a p99 of 12 ms before and 63 ms beside the deletion, and returned the space after 15 s.
