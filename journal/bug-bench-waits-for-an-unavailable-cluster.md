# `bench` waited for 10 minutes or longer on a cluster without a metadata leader

**Found by** a model that ran `bench jobqueue --duration 3s` against a node whose metadata group had no leader.

**Symptom.** With 2 of 3 nodes stopped, `jobqueue`, `claim`, `headscan`, `load` and `batch` were still running after 200 s, the first three without any output.
`wakeup` exited with code 0 after 17 s, although all its transactions had failed.

**Cause.** `Update` and `View` retry until their context ends. The first write of three workloads had the 10 minutes that are meant for the slowest generator, and `load` allows
10 minutes per block. The verification of `batch` and the last scan of `headscan` had no timeout.

**Fix.** Every workload first reads one key, and exits with code 4 and "the cluster served no read within 10s" if that times out. A longer `--timeout` extends that time.
The barrier's write and both verifications have the 2 minutes of the other unmeasured requests. All six workloads now exit after 10 s.

**Cost.** One read per run. If the cluster fails after that read, a run still waits for those 2 minutes, and for up to 10 in `load` and in the wait for other generators.

**Later fix.** That wait also ignored an explicit `--timeout`. With that flag, the command now repeats the read each second outside the measured time, and ends the run if it times out. The measured time is exempt, because
failover runs measure outages. Without the flag the longer waits remain, so that an overloaded cluster costs no result; `bench load` has no such flag.
`TestBenchEndsAtItsTimeoutAfterAnOutageDuringTheRun` failed because the command was still running after 90 s.

**Test.** `TestBenchFailsWithoutAMetadataLeader` in `test/e2e` covers the first read. The timeouts of 2 minutes have no test.
