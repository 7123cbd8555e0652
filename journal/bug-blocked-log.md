# A blocked log hung a node that reported ready

**Found by** an independent tester (a model) who followed bug reports of similar stores.

**How it showed.** With a full pipe on standard error, a node hung at its next election, and `/readyz` stayed 200.

**Cause.** Event loops wrote log lines synchronously, and `/readyz` used the last status without checking its age.

**Fix.** One goroutine writes the log. A caller waits up to 5 ms for its line if no other is pending, so a healthy log still loses nothing in a crash. Above 1,024
queued lines the rest are dropped and counted. `/readyz` and the metric `ready` fail once the status is 2 s old.

**Test.** `TestNodeServesWithoutAReaderOfItsLog`, subtest "full"; `TestLogWriterReportsTheLinesThatItDrops`; `TestNodeWithAnOutdatedStatusIsNotReady`.
