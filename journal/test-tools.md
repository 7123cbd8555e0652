# The layout of the test tools

## Problem

The simulator, the fault runner, the history checker and the in-process cluster were among the product's packages in
`internal/`, their commands were beside `cmd/primakv`, and two suites were at the root. Five places started and reaped
processes, two had a TCP proxy, and two damaged tables, not counting the black-box checker. Older journal entries use
those paths.

## Decisions

| subject | choice | rejected |
| --- | --- | --- |
| directory | `test/`, with the commands in `test/cmd` | `internal/test` would forbid imports from other modules, but leaves the tools inside the product's directory. |
| processes | `internal/subprocess` | It cannot be in `test/`, because `primakv local` uses it. |
| TCP proxy | `test/partition`, which can now discard the responses after a selected request | The HTTP proxy of the example workers' tests stays: it records gateway calls and partitions nothing. |
| disk faults | `test/diskfault` for a stopped node's files, and its `syncfault` for a running node | Unit tests keep Pebble's `errorfs`, and the simulator its in-memory disks: neither has a node process. |

`test/blackbox` keeps its own launcher, proxy and corruption, so that a bug in a shared tool cannot hide a failure from
both checkers.

A search for repeated runs of six lines found only generated code, import lists and declarations of the same shape.
`deadcode -test ./...` found only code behind the `syncfault` tag and one example.

## A Wait that did not fire on 2 CPUs

The suite took 8 min 5 s on 2 CPUs of a busy machine, and one test failed: in `TestOracleFaultHistory`, two gateway
`Wait` calls returned `fired: false` after 50 s, although their keys had been committed 40 s earlier.

Wrong guesses were a bug in the interval tree (460,000 random insertions and deletions found none) and a poll that
ignores a relay (a gateway's router has no relays).

The history showed that the rate of calls fell to a tenth for 58 s from the start of a partition that should last a
few seconds, and the isolated node led no group in that time. A gateway on an isolated node cannot learn of a commit.
The history does not record the node of a call, so this explanation is inferred, and 18 further runs did not repeat the failure.

The partition was long because of the test's proxy. It read `/proc/net/tcp` once per connection to find the dialing
process. With 16,000 sockets on the machine a read took 48 ms, and the test process spent about three times as long in
the kernel as outside it. The `status` commands that end the partition pass through the same proxy. Connections now share
any read that started after they were opened. No limit, seed or assertion changed.

| proxy | runs | duration of the test on 2 CPUs |
| --- | --- | --- |
| one read per connection | 18 | 27 to 47 s, and 74 s in the failed run |
| shared reads | 10 | 18 to 23 s |

## Two failures on a busy machine

**`TestStatusFollowsAPausedNode`** saw `"ready": false` just after the cluster had been confirmed as ready. The confirmation
had asked every node, but the next `status` returned the metadata leader's older reports, in which replicas were "catching up".
`status` now also asks every node when all seem live. Of 160 new clusters, each asked three times, 77 reported a problem before
the change and none after it. The cost is one request per node and status during a rebalance, as in a healthy cluster.

**`TestWaitAndClaim/one_wake-up`** counted 6 wake-ups for one job, with a limit of 3. It enqueued once every worker had started
its first attempt, and an attempt that finds nothing passes the entry's offer on, by design. The test now enqueues once all 200
workers wait, with the same limit. In 80 s of repetitions, the old test failed 6 times and the new one never.
