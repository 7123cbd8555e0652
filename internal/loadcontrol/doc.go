// Package loadcontrol keeps an overloaded cluster at its peak rate, and shares that rate fairly.
//
// A node's loop serves its backlog from a Queue, in round-robin order, and reports the queue delay in
// each response. A sender's Window for each shard follows that delay, so the excess waits in the
// clients, before it has taken locks. A ClientWindow covers the queues that no node can measure, and a
// node's Throttle makes large requests yield to small ones.
//
// The package performs no I/O, and takes its time from an event loop. See journal/load-control.md.
package loadcontrol
