# `Wait` could answer `fired: false` while an entry passed from one watch to the next

**Found by** a model, which read the code for the cause of one `wait-false-timeout` of a history checker.

**That report was the checker's mistake.** It added to a key until an attempt was acknowledged, and expected the entry to be free from then on. Adds share a key, so an earlier attempt that
failed in an outage can still lock it, until its lock expires. A locked entry is not free. With 150 concurrent waits per process under faults, the checker reported 38 of 22,996 timeouts. All 38 followed a
failed attempt, and in 35 a listing just afterwards still showed a lock on the key. With a rule that starts once such locks are gone, it reported none of 50,486.
The history of the first report was lost, so its cause is inferred from these.

**The bug.** A confirmation waits for the search that was pending when it began. If that search offers the entry to an older watch, and that watch is withdrawn before the next check,
the entry has no offer while the next search waits for the disk. The leader confirmed the timeout, although the entry was free throughout. It was not seen on real processes.

**Fix.** A confirmation also waits for the search that the end of an offer has requested.

**Test.** `TestEntryWatchIsNotConfirmedWhileAWithdrawnOfferIsPassedOn` failed before.

**Cost.** One more lookup of the watched ranges for each offer.
