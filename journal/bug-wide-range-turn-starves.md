# A wide range got no turn beside the pauses of narrow ranges

**Found by** an independent tester (a model) of the load control, as a lead from reading the code. It was reproduced only in a unit test.

**How it showed.** While younger transactions took turns on ever new parts of a range, the test failed with "the oldest ticket got no turn". Its case with two recurring parts passed before the fix too.

**Cause.** A refused ticket was next only within the range of the pause that refused it. A turn on another part of its range started a new pause before that one ended.

**Fix.** The pause keeps the refused ticket's own ranges, and younger tickets get no turn in those either.

**Cost.** Scanners of narrow ranges run without turns until the current pauses inside the wide range have ended, and the wide scanner has had its turn.

**Test.** `TestWideRangeGetsATurnBesidePausesOfNarrowRanges`.
