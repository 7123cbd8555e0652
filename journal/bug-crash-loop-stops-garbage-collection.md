# A crash loop of the metadata leader stopped garbage collection

**Found by** an independent tester (a model) who followed bug reports of similar stores.

**Symptom.** The preferred leader crashed every 9 s. The safe point never moved, and after 100 s all disks were full.

**Cause.** Pins are not replicated, so each term holds the safe point for 10 s, until every client has renewed. No term lasted that long.

**Fix.** From cluster version 5, the replicated state has a window: its start on the replicated clock, and the lowest oracle position or pin that any
term has had since. At its end, after 10 s, the safe point may rise to that value. A term of over 10 s works as before.

| rejected | reason |
| --- | --- |
| Delay the return of leadership after a crash. | Other causes of short terms remain, and it needs a detector. |
| Replicate every pin. | Up to 262,144 of them, twice a second. |
| Use only the window. | Versions would stay for up to 20 s on every cluster. |

**Cost.** A pin that a leader acknowledged after its last tick is unknown to the window. A client that reaches no leader for about 9 s instead of 10 can therefore get `ErrTxnTooOld`.

**Tests.** `TestSafePointAdvancesThroughTermsShorterThanTheRetention`, `TestRetentionWindowIsNotStoredBeforeVersion5`.
