# Fault scenarios on real processes

The simulator replaces sockets, disks, the Go scheduler and the process boundary. `cmd/chaos` keeps
all four. Each scenario ends with the same checks: no lock is left without any reader, every unknown
outcome is settled, every key is read back, the history is strictly serializable, the replicas have
equal checksums and none has counted an invariant violation.

## How the faults are made

| fault | method | rejected |
| --- | --- | --- |
| partition | a TCP proxy per node; the upgrade request names its sender | mapping source ports to processes through `/proc` |
| client crash | a child process that writes each transaction to a pipe before its commit | a client in the runner, which SIGKILL cannot reach |
| commits in every phase | the real coordinator over a router that withholds requests; the runner sends them after the kill | `primakvtest.Abandon`, which leaves no request to deliver late |
| clock skew | `go build -overlay` adds per-process offsets to `time.Now`, `Since` and `Until` | time namespaces: no wall clock and no jumps. A build tag in the event loop: misses other readers of the clock |
| full disk | `RLIMIT_FSIZE` on the running node | |
| failed sync | a seccomp filter, which the node installs on SIGUSR1, makes the kernel return EIO from `fsync` and `fdatasync`; only a build with the tag `syncfault` has that handler | `strace -e inject`: needs the tool and the right to trace a sibling. An overlay of package `syscall`: recompiles every package. `dm-flakey` or FUSE: need root or a mount |

Exercised: wall clocks 50 ms apart and jumps of 1 to 5 minutes in both directions, and forward jumps of
the monotonic clock, on the nodes and one client. The runner sees a jump in a node's `Date` header
before it starts. Not exercised: a monotonic clock that runs backward or at another rate, and runtime
timers that fire early after a jump.

The case `failed_sync` of `disk-loss` first isolates another replica, so that every commit needs the
target's sync. Once the filter is in place, the shard must acknowledge no commit, the target must exit
with the error in its log, and after a restart it must become a voter again. Waiting for the exit alone
would prove little: a log that ignored the error would still stop at the engine's next flush. With
that bug put into `wal`, the case failed 3 of 3 runs on the acknowledged commit. Not exercised here:
a sync that fails once and then succeeds, and the loss of the unsynced pages, which stay in the page cache.

## Findings

**An abort was refused 10 s after the transaction began.** `shard-outage` and `clock-skew` could not
settle their outcomes. A transaction whose prewrite never reached the primary has no record there, and
a missing record below the horizon meant `ErrTxnTooOld`. But only secondary records are dropped at
that horizon; primary records stay until the outcome horizon. Between the two, a missing primary record
proves that the transaction has not committed, so the primary's shard now uses the outcome horizon.
The test is in `internal/shard/testdata/gc`. My first guess was a slow history checker.

**Goodput collapsed under overload.** See [overload.md](overload.md).

## Figures

Three runs each on a quiet machine, with 1,000 background transactions per second:

| scenario | figure |
| --- | --- |
| `resolver-storm` | 1 Raft command per participant; resolver p99 7.9-8.8 ms; the late commit won 105 of 255 storms |
| `coordinator-crash` | 5,000 transactions and about 23,000 locks; all gone 1.17-1.25 s after the kill, with a TTL of 1 s |
| `shard-outage` | p99 of the other shards 20.5-21.6 ms before and 17.5-20.0 ms during; `ErrUnavailable` after 5.0 s; locks gone 0.15-0.42 s after the return |

Seeds 101 to 120 of all seven scenarios had no violation (`overload` before the refusal on arrival). They
ran at a load average of 50 to 150 on 32 CPUs, so their latencies say little: locks took up to 6.5 s to
disappear. In those runs a damaged node was a voter again after a median of 0.6 to 0.9 s, or 0.7 to
1.6 s after its peer returned, and `primakv recover` restored service in a median of 0.5 s. One run of
`random` on 384 nodes and 128 shards passed too.

With `failed_sync`, seeds 1 to 4 and 11 to 16 of `disk-loss` had no violation and took 31 to 38 s on 8
CPUs, the last six two at a time. The node was a voter again 0.15 to 0.28 s after its restart.

The first four runs of `coordinator-crash` under that load timed out in the runner's own setup, which
began its 5,000 transactions one after the other. It now begins them concurrently.

## The resolvers' p99

A run has about 75 storms of 200 resolvers, so its p99 is set by the slowest storm or two. To see what delays
those, the runner also timed an `fdatasync` of its own file every 2 ms, and the lateness of a 1 ms sleep.

| condition, on 8 CPUs of a busy machine | p50 | p99 |
| --- | --- | --- |
| one run at a time, 7 seeds | 2.5-3.0 ms | 7.8-27.8 ms |
| one run at a time, seeds 701 to 720, without the probes | 3.1-6.8 ms | 10.9-51.5 ms, median 17 ms |
| seeds 701 to 706 again, with the probes | 3.5-5.3 ms | 11.7-19.5 ms |
| three runs at a time, 6 seeds | 7.2-10.5 ms | 25.6-49.7 ms |

In the first row, the four storms whose fastest resolver took more than 10 ms all met a slow disk: 12, 15, 16
and 27 ms, beside a sync of 14, 20, 24 and 26 ms. The sleep was 1 ms late at most. No resolver can return
before the decision is synced, and the explicit ones then wait for a second sync on the other participants.
With three runs at a time the sleep was up to 23 ms late too, so the CPUs were oversubscribed. The earlier
figure of 8-33 ms came from runs in parallel.

In the second row, six of the first seven runs exceeded 25 ms and none of the last 13 did. They had no probes,
so their cause is not proven. The third row shows that it does not depend on the seed. One storm there took
25 ms with a sync of 2.5 ms, which the probes do not explain. I found no cause in the product and changed nothing.

With the machine to itself, seeds 1001 to 1020 had a p50 of 2.7-3.5 ms and a p99 of 7.9-11.5 ms.

## Restarting all nodes replays the log first

In the power loss of three machines with 2 cores, all groups had a leader within 6 s of each loss, but commits resumed only
after about 9 s the first time and 13 s the second. The likely cause is that a leader serves nothing until it has applied its
log, which no checkpoint had yet shortened and which was twice as long the second time. This was not profiled.
