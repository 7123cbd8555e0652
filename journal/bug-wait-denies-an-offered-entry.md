# `Wait` answered `fired: false` although an entry was free

- Found by an independent tester (a model), as a lead. A sole caller's second `Wait`, with a timeout that ended within 500 ms of the first, did not fire.
- Cause: the leader offers an entry to one watch for 500 ms, and confirmed the others meanwhile. The gateway keeps no state, so the second call counted as another caller.
- Fix: the confirmation at a call's timeout fires the watch if an offered entry in its range is free and due. Before the timeout, an entry still wakes one caller at a time. The Go client requests no confirmations.
- Rejected by reasoning: delaying the confirmation until the watch gets the offer. With more than 10 callers and an entry that nobody takes, calls would end with `unavailable`.
- Cost: a caller whose timeout falls between an offer and its claim sends one more scan.
- Tests: `TestRepeatedWaitFiresWhileItsEntryIsFree` and `TestWatchIsNotConfirmedBesideAFreeEntryWithAnOffer` failed before the fix.
