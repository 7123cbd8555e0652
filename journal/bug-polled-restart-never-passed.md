# `polled-restart` never passed on 6 nodes, and restarted none

**Found by** the [independent check](independent-check.md), whose runs printed `too many open files`.

**Cause.** The test was wrong. One process held all 5,000 clients, each connected to 6 nodes: 30,000 sockets under a limit of 20,000.
Its warm-up of 12 s also outlasted the interference of 10 s, so at the default duration the log showed no restart and the run had no election.

**Fix.** The same clients run in child processes of at most 10,000 connections each, with the same schedule, timeouts and violations. The interference and the job queue last longer by the warm-up.
The log names the cause of each failed poll.

**Result.** One run with the defaults on 12 shared CPUs had no violation. It restarted 3 of the 6 nodes within its 10 s, and the poll rate was back after 750 ms.
351 polls [timed out while the clients were connecting](bug-thousands-of-clients-on-few-cpus.md), and none later.
A second run, on the final code, had no violation and no failed poll, and its poll rate was back after 250 ms.
