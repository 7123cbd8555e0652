package multiraft

import "github.com/primakv/primakv/internal/keyspace"

// One machine that is slower than the rest limits every transaction that needs a shard that it leads.
// So a loop with a lasting backlog passes a leadership to a node that has none, and declines its
// return for a while. See journal/overload.md.
const (
	// sheddingTicks is the excess of ticks with a backlog over those without at which a loop is overloaded.
	sheddingTicks = 30
	// successorStableTicks also gives a new leader the time to work off the backlog that it inherits.
	successorStableTicks = 100
	// overloadMemoryTicks is how long a loop then declines leaderships.
	overloadMemoryTicks = 600
)

// overloadDetector belongs to a worker.
type overloadDetector struct {
	backlogTicks   int // Invariant: in [0, sheddingTicks).
	remainingTicks int // Of overloadMemoryTicks.
}

func (d *overloadDetector) wasOverloaded() bool { return d.remainingTicks > 0 }

// recordTick reports whether the loop is overloaded.
func (d *overloadDetector) recordTick(hasBacklog bool) bool {
	d.remainingTicks = max(d.remainingTicks-1, 0)
	if !hasBacklog {
		d.backlogTicks = max(d.backlogTicks-1, 0)
		return false
	}
	if d.backlogTicks++; d.backlogTicks < sheddingTicks {
		return false
	}
	*d = overloadDetector{remainingTicks: overloadMemoryTicks}
	return true
}

// shedLeadership transfers the leadership of the group whose calls are first in the backlog.
func (w *worker) shedLeadership(group keyspace.GroupID) {
	r := w.replicasByGroup[group]
	if r == nil || !r.isServing() || r.leadership.isTransferring {
		return
	}
	successor := r.findSuccessor(func(p *peer) bool {
		return r.isDesired(p.id) && p.stableTicks >= successorStableTicks && !p.wasOverloaded && !w.topology.isPreferredLeader(keyspace.GetNodeID(p.id))
	})
	if successor != nil {
		r.logger.Warn("transferring the leadership of an overloaded replica", "node", keyspace.GetNodeID(successor.id))
		r.transferLeadership(successor)
	}
}
