# `Wait` answered `fired: false` for a due entry after a slow poll

**Found by** an independent tester (a model) of the gateway.

**Symptom.** After the leader had paused for 400 ms, 3 of 5 calls denied an entry that had been due for 260 ms.

**Cause.** The leader derives the caller's clock from the latest poll, so it lags by that poll's delay. A later poll corrected the clock, but
neither the scheduled check nor the confirmation used it. The confirmation also waited only for a watch's first search, so it could
overtake the search that a commit had started (the tester's lead).

**Fix.** A range records the time of its earliest entry that is not due. A confirmation searches again if that time has come by the clock of its
own poll, which was sent after the timeout. It waits for the searches that are requested once the earlier locks are resolved. A poll that advances
the clock by over 50 ms also advances the checks, for waits without a timeout.

**Rejected.** A new search for every confirmation: behind millions of deleted keys, every call would pay for two. The highest offset of a session: a
caller whose clock has stopped would be woken too early, again and again.

**Tests.** `TestDueWatchIsConfirmedByTheClockOfTheLatestPoll`, `TestDueWatchFiresOnTimeAfterAPollHasCorrectedItsClock` and
`TestEntryWatchIsNotConfirmedDuringALaterSearch` failed before.

**Cost.** A confirmation can take one more search. A wait without a timeout is still late by the delay of its poll until the next one, at most 2 s later.
