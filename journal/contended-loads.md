# Three reports of contended keys, checked again

All followed the fixes of the wait queue. None needed a further change.

## A queue's head and counter beside other load

An earlier run had left 411 operations uncommitted after 10 s. The load was rebuilt on 3 processes with 16 shards, on 3 shared CPUs, beside 3,900 to 5,000 other
transactions per second. Each worker read and rewrote two keys of different shards, and repeated a refused call for 10 s. Each step lasted 15 s, in one run.

| workers | commits per second | uncommitted after 10 s |
| ---: | ---: | ---: |
| 8 | 92 | 0 |
| 400 | 94 | 0 |
| 3,000 | 108 | 4,250 |
| 8 | 133 | 0 |

The keys keep their rate. Calls stay uncommitted once more of them wait than the keys can commit within the timeout. `TestOverloadedHeadAndCounterKeepTheirRateAndServeTheOldest`
checks that in the simulator, and that a slow caller without a deadline commits within three attempts. The original load was not run again.

## A scanner beside the writers of an index and its records

With the range turns, it had [committed 6 times in 45 s](bug-range-turn-deadlock.md), and long cycles of waits ended only by a timeout. In the simulator, it now commits 80 times in 20 s with 16 records.
With 100 it commits 3 times, in 14 attempts each, since an attempt covers more than 48 keys only from the tenth. The test is `TestScannerOfAnIndexAndItsRecordsCommitsBesideTheirWriters`.
`TestWriterThatBlocksAHolderInheritsItsPriority` now includes a chain of seven writers, which ends within 100 ms.

## Refusals as an outage ends

An independent tester (a model) once saw 7 calls with a timeout of 20 s fail with `ErrOverloaded` after 15 to 19.7 s. That is the last quarter of the timeout, in which
[a rerun after a long attempt was refused](bug-callers-behind-an-expired-lock-are-refused.md), so the cause is probably the same. This is not confirmed: with 100 callers and
outages of 14.5 and 17.5 s, neither c4ec086 nor the fixed code refused a call.
