# 216 nodes on one machine

An independent tester (a model) wrote this check: 216 nodes in three zones with 128 shards and `--memory-limit 256MiB` run `bench jobqueue` at 2,000 txn/s and a ledger.
Eight nodes crash, a zone is down for 12 s, half of the nodes pause for 4 s, all restart, and a coordinator dies with 5,000 prepared transactions of 8 keys and a TTL of 17 s.
All processes shared 15 CPUs, which they saturated, on a machine with other load.

| build | slowest return to ready | failed of about 300,000 | until a listing showed no lock of the coordinator |
| --- | ---: | ---: | ---: |
| 844db250, beside the simulator on 4 of those CPUs | 3.8 s | 95,389 | 57 s |
| c4ec086 | 7.1 s | 25,181 | 19 s |
| 844db250 | 8.1 s | 86,029 | 55 s |

In every run, the queue and the ledgers verified, no lock stayed, and no operator was needed.

The slower cleanup is unexplained. Without the job queue, both builds removed the locks within 18 s. In one pair of runs with the job queue but no other fault, both removed most of them within 27 s,
and in both, listings of locks later failed while the nodes were overloaded. A failed listing counts as locks that remain, so the last column may measure that overload instead.

At 24599c72, one run had all 32 CPUs of an idle machine. None of 300,105 transactions failed, the slowest return to ready took 3.0 s, and the coordinator's locks were gone after 2.8 s.
The queue and the ledgers verified, and no operator was needed. The runs on saturated CPUs were not repeated, so their difference remains unexplained.

At 57b55ea4, one run had 26 CPUs beside another test. 104 transactions failed and 300,116 committed. The errors that it printed were timeouts, and its slow period was the pause of half of the nodes with the restart of all.
The data verified, no lock stayed, no operator was needed, and the slowest return to ready took 2.6 s. The p99 was 7.2 s instead of 4.3 s. Whether [the hold after a start](bug-copies-from-before-a-growth.md) or the fewer CPUs caused that was not established.
