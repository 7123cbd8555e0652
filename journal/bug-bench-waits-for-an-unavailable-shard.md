# `bench` waited for 2 minutes or longer if some shards were down

**Suspected by** an independent tester (a model), and reproduced with 6 of 16 shards unavailable.

**Symptom.** `claim`, `jobqueue` and `batch` failed after 120 to 127 s, `headscan` and `load` still ran after 140 s, and `wakeup` exited with code 0. A signal ended each within 3 s.

**Cause.** The check before a run read one key, and so one shard.

**Fix.** It scans an empty range on every shard. All six workloads exit with code 4 after 10 s, and name a shard.

**Not changed.** The `--timeout` of a workload limits a measured transaction and can be a few milliseconds, so it does not shorten this check or the unmeasured requests.
After an outage during a run, those still wait for minutes, because the verification needs every outcome.

**Cost.** One request per shard and run.

**Test.** `TestBenchFailsWithAnUnavailableShard` in `test/e2e`.
