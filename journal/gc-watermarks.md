# Retention without wall clocks

**Problem.** Outcomes must be kept for an hour, and pins older than an hour ignored, but a timestamp
carries no time and a leader's monotonic clock ends with its term. If each leader started the hour
again, a cluster that changes its metadata leader more often than hourly would never drop an outcome.

**Options.** None was measured.

1. Wall-clock samples in the log. A clock that jumps forward would drop outcomes early.
2. Every replica keeps its own history on its own clock. A rolling restart loses all of them.
3. Replicate a clock that is the sum of the leaders' terms, with samples of the watermarks against it.

**Choice.** Option 3. The time between terms is not counted, so the clock can only be slow, which
lengthens retention. Samples are at least 1/32 of the retention apart, so the state is at most 34
samples per history and is replicated whole once a second.

The outcome horizon is the *horizon* of an hour ago, not the oracle's position of an hour ago. A
transaction that stayed prepared for 50 minutes would otherwise keep its outcome for only 10.

Pins are not replicated: a new leader holds the safe point for one window, which is as long as an
unrenewed pin lasts. That argument fails if a deposed leader keeps acknowledging renewals, so a pin
is acknowledged only after a confirmation of the leadership.
