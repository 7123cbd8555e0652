# An empty `SkipLocked` page waits for the outcomes of its locks

Problem: a secondary learns an outcome after the client does. Until then its lock hides an entry that is free, and the
leader cannot tell that from a commit in progress, or from a primary that will not answer.

**Rule.** An empty page waits for each lock in its range that has a primary on another
shard, unless the lock is known to be concurrent with the scan's transaction. That is so if the leader had reached the scan's timestamp
before the prewrite, or before it sent a status query that the primary answered with "undecided". After the status interval
(0.5 s, up to 2 s while primaries are slow) without an answer, the page has `has_unresolved_lock`.

- The evidence is a timestamp, not the arrival time, so it survives the repetition after `BLOCKED`, and a round trip over 500 ms starves no scan.
- An early scan has no timestamp, so it is declined, as an early read is. That costs one round trip.
- The scan waits for the youngest lock. Waiting for each in turn is [the collapse](watches.md#a-collapse-that-watches-exposed) of an earlier version.
- The primary is asked only once a lock is 25 ms old. Most locks get their `Finalize` first, so most waits cost no message.
- It needs no new field, so clients of the previous release get it too.

| other option | objection |
| --- | --- |
| Acknowledge a commit after the secondaries' responses. | A round trip for every commit, and a dead secondary delays decided ones. It does not cover outages. |
| Return the primaries' shards, and let the client check them. | A client that has not met the outage answers wrongly, and a committed put stays hidden. |
| Wait only for puts. | An aborted claim, or one in an outage, hides its job too. |

**Cost.** An empty scan beside a commit in progress lasts as long as that commit, or up to about 35 ms and a query. At the start of an
outage it lasts 0.5 s. The leader keeps its locks in key order from the first empty scan on.
Three alternating runs on 4 shared CPUs, 3 nodes and tmpfs were within their noise: `bench jobqueue` had 15,700 to 21,300 txn/s
before and 13,200 to 20,700 after, in the second interval of 2 s. `bench wakeup --workers 1000 --tenants 1 --rate 1500` had a p50 of 8.5, 10.9
and 9.8 ms before, and 6.8, 10.9 and 8.3 ms after, with 0.50 attempts per transaction instead of 0.69.

Each scan needs an answer from after its own start, so a polling scanner causes up to one query per undecided transaction in its range every 10 ms.
In one run on 3 shared CPUs, beside 100, 1,000 and 5,000 prepared inserts, an empty scan had a p50 of 10, 10 and 24 ms, and 0.4 ms in the previous release.
The p50 of another client's commits on that shard went from 1.7 to 1.4 ms, from 1.7 to 3.3 ms, and from 3.1 to 6.8 ms. None failed. Fewer queries would need a batched request, or longer scans.

**What remains.** A page with entries [waits only for inserts](bug-claim-passes-an-acknowledged-enqueue.md), so it may omit an older entry whose holder has just aborted.

**Attempt, undone.** A page with entries was made to wait for every lock that it passes, in `iterateInsertLocks`. `TestSkipLockedPageOmitsNoEarlierEntryWhoseHolderHasAborted` then passed, but a claim waited for other workers' claims, which `SkipLocked` exists to avoid.
`TestSkipLockedPageOmitsNoEarlierEntryWhoseInsertWasAcknowledged/update_of_a_stored_entry` failed for that reason. Behind three prepared claims, a claim took 11.6 to 13.9 ms instead of 3.6 to 5.8 ms (three means of 50, busy CPUs).
`bench jobqueue --tenants 1 --workers 64` was too noisy to decide: 361 jobs/s instead of 557, and 678 instead of 426 with `--abandon 0`, in one run of 4 s each.
The leader cannot tell an aborted claim from a running one until its primary answers, so any fix either waits so, or delays the report of an abort until all secondaries know it, which a failed one prevents.

## Rotations, and many workers on one queue

**Problem.** [Rotations](queue-fair-claims.md) and [the skip scan](skip-scan.md) were built on a branch without this rule. After the merge:

- A rotation answered with an empty page beside an acknowledged insert, an aborted claim or the reservation of a late copy, and it passed an earlier insert of a group.
- A page with entries walked all locks that it had passed, in search of inserts. The skip scan exists to avoid that walk.
- That walk recognized an update by the keys that the scan had visited. The skip scan visits at most eight, so workers that take entries by a put waited for each other.

**Fix.** A rotation calls the same functions as a scan. It drops a group whose entries are all held, so an empty page examines the due locks and reservations of the whole prefix.
The lock table has a third index, of puts and adds. A query removes those whose key is stored, so it visits no deletion, and each update once.

| claims ahead of the free entry | µs per scan before | after |
| --- | --- | --- |
| 0 | 5.4 | 5.9 |
| 10 | 8.3 | 7.6 |
| 1,000 | 37.7 | 6.9 |

These are single runs of one leader without a network, and include the test's request and response.
In `bench jobqueue --tenants 1 --workers 1000` on three nodes and 2 busy CPUs, the search for inserts fell from 2.1 to 3.2% of the servers' CPU time to 0.2%.
The rate did not show it: 5,477, 4,652 and 5,144 txn/s before, and 4,908, 5,037 and 4,899 after, in alternating runs. The p50 was 53, 52 and 47 ms before, and 63, 55 and 63 after, which was not examined.

**Rejected.** A group behind an undecided insert could lose its turn, instead of delaying the shard's other groups by one query. Only a scan that waits gets an answer from after its own start,
so that group would starve for as long as a prepared transaction lasts and other groups have entries.

**What remains.** An empty page still visits each held entry of its range. A group with a header has no turn for 500 ms after one scan has received that header, unless one of its keys changes, and an empty page does not report it.
