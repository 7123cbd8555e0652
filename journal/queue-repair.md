# Repair of a job queue

## Problem

A recovery with data loss keeps any subset of an operation's writes. A repair must work on a queue of any size, beside workers, and beside other repairs.

## Design

- **The record decides.** It alone has the payload. A job whose completion is lost on that shard runs again, as after a stall.
- **An audit finds the damage.** A record does not give the key of its `Ready` entry, so a lookup per job is impossible, and a map of all jobs needs memory for each.
  The audit adds a hash for each entry and lease, and subtracts one for what each record and lease implies, in 4 million buckets by ID. A second scan collects the jobs of the buckets that are not 0.
- **One transaction repairs one job,** from its current records. The audit then repeats, until a snapshot is consistent.
- **Counters come last.** `Complete` of a job without an entry lowers a counter and deletes nothing, so entries minus counters is invariant only once all jobs are consistent.
  The correction is added on the condition that the tenant's correction key is as in the snapshot, so concurrent runs apply it once.

The migration had its own recount and its own search for duplicates. It now calls this code.

`Repair` is a call of its own, because `Migrate` promises to read one key of a migrated queue, and `GetCounts` calls it.

## Cost

A consistent queue is scanned once, and a damaged one three times, payloads included. The migration has that cost too; for queues of 2bce71a and 4a1791b, it used to read only the indexes.
