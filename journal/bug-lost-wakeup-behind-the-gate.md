# The poller lost a wake-up while it enabled its gate

**Symptom.** `TestTickerLosesNoWakeup` hung once, under the race detector on busy CPUs. The poller waited, and three loops had work. A node would have stalled until its next packet. No release had the bug.

**Cause.** The Go runtime watches the [tick's](tick.md) sockets through a second `epoll` set, the gate, which is disabled during other waits. The poller looked for events, found none, and then enabled the gate.
That relied on `EPOLL_CTL_MOD` to announce an event that had arrived in between. It does so only for an item that is not on the ready list, and nobody ever takes items from that list of the gate.

**Fix.** The poller enables the gate first, and then looks for events. `TestPollerSeesAnInterruptWhileItEnablesTheGate` sweeps an interrupt over that moment, and hung before the fix.
