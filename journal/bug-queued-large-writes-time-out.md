# Large writes that queue for over 5 s time out, and are replicated nevertheless (open)

**Found by** an independent tester (a model) of slow links. The previous release has it too. It needs no fault, and loses no data.

**Symptom.** On 3 nodes with 20 Mbit/s of egress each, 16 clients write values of 500 kB to one shard. In 10 of 10 runs, they got 212 to 713 kB/s
of a capacity of 1,200, the nodes sent 1.8 to 6 times the payload, and 1 to 16 calls of `put --timeout 30s` ended with an unknown outcome. 12 clients got the full rate.

**Cause.** Two gaps combine.

1. `Shard.CanServe` leaves a prewrite in its loop's `loadcontrol.Queue` while the shard has 250 ms of proposals to replicate
   ([bug-overload-outlasts-its-cause.md](bug-overload-outlasts-its-cause.md)). `reportReplication` answers `QUEUED` only to requests that have been proposed.
   A prewrite in the queue gets no answer, so it times out after `coordinator.RequestTimeout`, and its client aborts the transaction.
   The clients' windows do not help, since each client has one request.
2. The `Abort` bypasses the queue, but waits in the log behind large entries. `handlePrewrite` checks only the applied record, and not `leader.deciding`.
   It therefore proposes the prewrite with its value, behind the abort that makes it fail.

The queue serves its oldest prewrites first, which are those that have just timed out. They use the link for as long as a commit would, so the next ones time out too.

**Evidence.** In the test's 30 simulated seconds, the link has a capacity of 75 commits. The two changes were only experiments. The last column has one run of the tester's script each.

| leader | clients | commits | failed attempts | real processes |
| --- | --- | --- | --- | --- |
| unchanged | 10, 12 or 14 | 75 | 0 | |
| unchanged | 16 | 17 | 61 | 384 kB/s, 10 unknown outcomes |
| without the limit on queued bytes in `CanServe` | 16 | 75 | 0 | 1,128 kB/s, no error |
| refuses a prewrite whose transaction is in `deciding` | 16 | 75 | 4 | |
| likewise | 24 | 75 | 20 | |

With 16 clients, the unchanged leader proposed 61 prewrites whose transactions were in `deciding`.

**Wrong guess.** That the leader logs the resent copies of a request. The simulated clients sent 95 prewrites for 94 transactions.

**Why it is open.** It was found too late to verify a change of the commit path. Removing the limit is no fix: it would bring back the overload that the limit prevents.
A fix should let a prewrite wait for an unapplied decision of its transaction, and answer `QUEUED` to the prewrites in the queue while their shard makes progress.
The first part cannot simply refuse as the experiment did, because `deciding` also holds commits, and an unapplied abort may be lost.

**Also seen.** In the simulation, the timeout's message says that no leader answered, and quotes a follower's `NOT_LEADER`, although the leader answers other requests.

**Test.** `TestQueuedLargeWritesKeepTheRateOfASlowLink` in `internal/node` runs in simulated time. It requires the rate with 10 clients, and is an expected failure with 16.
