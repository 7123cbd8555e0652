# The advice of exit code 6 could leave the outcome pending for good

**Found by** a developer (a model), from a contradiction in a list of the documented promises: the command line advised
`resolve`, and the client's page `Abort`.

**How it showed.** A `put` whose one-phase commit and later abort are both lost exits with 6 and advises `primakv resolve`.
That printed `pending`, as often as it was repeated.

**Cause.** `resolve` aborts only a transaction with an expired lock. This one has no lock and no record, and its request
could still arrive, so `pending` is right. Only `abort` decides it.

**Fix.** The message, the help and the manual name `abort` as the step after `pending`. The message keeps its `resolve`
command first, which scripts may extract.

**Wrong guess.** Losing only the commit request did not show it: the command's abort then arrived on a new connection.

**Test.** `TestAdviceAfterALostCommitRequestSettlesTheOutcome` runs the commands that the message names. Before the fix it
failed with `expected: "aborted\n"`, `actual: "pending\n"`.
