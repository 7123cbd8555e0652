# A removed node that was wiped at once took its retired ID

**Found by** an independent tester (a model) of membership changes.

**Symptom.** It logged that it had been removed, never became ready, and had to be wiped again.

**Cause.** It took its ID from a peer's map, which was up to one report interval old.

**Fix.** It asks the metadata leader. Only without one for 1 s does it use the newest map that it has found. If that ID turns out to be retired, it erases its
identity and exits, and its next start registers it.

**Cost and limits.** A wiped node whose vote the metadata group needs joins 1 s later.

**Tests.** `TestRemovedNodeGetsANewIDThroughAPeerWithAnOutdatedMap` and `TestNodeThatAssumedARetiredIDWithoutALeaderGetsANewOneAfterARestart` in
`internal/node`.
