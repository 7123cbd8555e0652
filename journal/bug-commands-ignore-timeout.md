# `scan`, `locks`, `resolve` and `abort` ignored `--timeout`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** They exited after 5 s of an outage although `--timeout` was 60 s.

**Cause.** Nothing reruns their single call, which fails after the client's request timeout.

**Fix.** Their requests last as long as `--timeout`.

**Test.** `TestCommandsOutlastAnOutageWithinTheirTimeout`.
