# The black-box proxy attributed connections to an unrelated socket

**Found by** CI, which refused 27ee8544. Two full runs of the same code had passed.

**Symptom.** In `TestDeposedOracleIssuesNoStaleSnapshot`, a `put` got no handshake for 5 s from a node that was neither paused nor isolated. The `status` after it reached no node either.

**Cause.** Two bugs met.

1. `checkPortIsFree` of `internal/localcluster` created a socket, and set `FD_CLOEXEC` in a second call. A child that was forked between the two kept the socket, which the parent then bound. This is product code, used by `primakv local` and `primakvtest`. `dialfault.DropSYNs` had the same mistake.
2. The proxy names a connection's dialer by its socket. `netlink.SocketGet` requests a dump of all states, and Linux then lists every socket that is bound but neither listens nor connects, whatever its ports. The library returns the first of two results, and an error for more.

With one such socket in the isolated node, every connection seemed to come from that node, so the proxy blocked all of them. With one in any other process, **no partition took effect, and the tests passed**. Earlier runs of the black-box partitions were therefore sometimes weaker than they seemed; how often is unknown.

CI's logs of the nodes were not available. The evidence is that a node that is given such a socket on purpose produced CI's output in 3 of 3 runs, and passes with the fix.

**Fix.** `subprocess.CreateTCPSocket` holds `syscall.ForkLock` over both calls. The proxy queries the one socket by its addresses, without a dump, and a failed query fails the test. No limit, timing, workload or seed of a test changed.

**Tests.** `TestChildProcessInheritsNoSocketOfAPortCheck` failed 10 of 10 runs before the fix. `TestDialerSocketIsFoundBesideBoundSockets` fails with the former lookup.

**Wrong guesses.** The dump is slow, but took 2.2 s at most beside 180,000 sockets and 100 busy loops on 13 CPUs. The test process had 2,154 descriptors at most, so no `Accept` failed.
