# One slow probe made an example worker skip a healthy job for the rest of an outage

**Found by** a CI run on a busy machine, in which `TestExampleWorkersPassJobsOnAnUnavailableShard/node` failed once.

**How it showed.** A job whose shards were all available `is ready after 30s`. That run recorded no gateway calls, so its cause is inferred. Delaying one probe reproduces the symptom in both workers.

**Cause.** A probe times out after about 250 ms, so a stall or an election makes a worker pass a healthy job. The worker then probed only the shards of the latest passed job,
and returned to the others 60 s after the latest pass. Each further unavailable job restarted that delay.

**Fix.** Each passed entry has its own time for the next probe, after delays of 2, 10, 50 and then 60 s. These probes run in the background, so they delay no claim. Entries with the fewest failures go first.
A first version with delays of 1, 4 and 16 s passed the tests, but sent one more probe per unavailable job in the first minute.

**Cost.** During an outage a worker has one more connection, with at most one `Read` in progress. A repeated probe normally takes two `Read`s.

**Test.** Without the fix, `TestExampleWorkersReturnToAJobAfterASlowProbe` failed in both languages with `timeout after 1m30s waiting until the job is finished after 1 slow probes`.
