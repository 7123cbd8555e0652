# Generating and verifying the benchmark load

## Exact verification without a history

Problem: up to 32 generators share the queues of one run, and one claims what another enqueued. At
800,000 txn/s a history has 240 million entries after 5 minutes.

| option | why not |
| --- | --- |
| record every transaction and check afterward | memory grows with the run, and the check is not parallel |
| a key prefix per generator, with a table of its jobs | generators would not contend for any key |
| an audit key per transaction | changes the workload |

Chosen: each committed transaction subtracts a hash of the job's old index entry from a sum and adds a
hash of the new one. Over all generators the sums telescope to the hashes of the stored jobs only if
each job's transitions form one chain. The old entry of a lease is the one that the worker believes it
holds, so a completion under a revoked lease breaks the chain too. The final scan is summed in the same
way, so generators divide it by key range and exchange a few hundred bytes through the cluster.
`TestJobQueueVerificationDetectsDamage` injects each kind of violation.

Costs of this choice:

- A mismatch names the state and the difference in count, but not the job.
- A generator that is killed takes its sums with it, and the others time out waiting for it. To kill a
  coordinator, kill a generator that has a run ID of its own.
- Of the resident keys, only each generator's last 4,096 rewrites are read back. Every value that a
  transaction reads is checked.

## Scheduling

- Each scheduled time stands for one acknowledged write. Empty polls and abandoned commits run in
  between, and their own duration is left out of the write's latency. Otherwise the 1% of abandoned
  commits would set the p99 by construction. Waiting for their locks does count.
- Follow-up steps have fixed delays, so FIFO queues of pointer-free tasks replace timers. An enqueue is
  what a worker does when nothing is due, which fixes the mix at any rate and bounds the memory.
- Claims, stall checks and deletions scan a partition when the generator knows that it has a due entry.
  A real service would also sweep the 1,024 partitions on a timer; those scans are not generated.
- With a backlog no queue is empty, so the empty poll asks for a job older than the one just claimed.
  It crosses the same deleted entries as a claim.
- Consecutive transactions of a worker share one deadline context, renewed at a tenth of the timeout.

`BenchmarkGenerator` (driver, recorder, job generation, sums and scheduling, with no store) took 0.79 and
0.81 µs per transaction on 1 CPU, and 0.49 and 0.57 µs of wall time on 4, on a busy machine.

## Timeouts as a test

Killing a node produced no unknown outcome, because the client retried through it. Timeouts of 5 to 12 ms
produced thousands of failures, and with `--abandon` also violations: `primakvtest.Abandon` returned an
internal error type for an unknown outcome, so those commits were never settled.
`TestVerificationIsExactAfterTimeouts` now runs that combination.
