package metadata

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// maxReplicatedPinCount bounds the size of RetentionState, which each tick replicates.
const maxReplicatedPinCount = 256

// replicatedPins holds the pins of backups, which outlast a leader change while their client is
// unreachable and have no age limit. The slice and its elements are immutable.
type replicatedPins []*wire.ReplicatedPin

func (p replicatedPins) remove(isRemoved func(*wire.ReplicatedPin) bool) replicatedPins {
	return slices.DeleteFunc(slices.Clone(p), isRemoved)
}

func (p replicatedPins) containsPin(request *wire.PinRequest) bool {
	return slices.ContainsFunc(p, func(pin *wire.ReplicatedPin) bool {
		return pin.ClientId == request.GetClientId() && pin.StartTs == request.GetStartTs()
	})
}

// isPinUncommitted reports whether request has set a replicated pin that the next leader might lack.
func (l *leader) isPinUncommitted(request *wire.PinRequest) bool {
	return l.retention.replicatedPins.containsPin(request) && !replicatedPins(l.state.Retention.GetPins()).containsPin(request)
}

func (l *leader) answerPinIfCommitted(call rpc.Call) (isAnswered bool) {
	if l.isPinUncommitted(call.Request.GetPin()) {
		return false
	}
	call.Reply(new(wire.Response))
	return true
}

// setReplicatedPin replaces or releases a pin, which the next advance replicates. It returns false if there are too many.
func (r *retention) setReplicatedPin(request *wire.PinRequest, now time.Duration) bool {
	r.replicatedPins = r.replicatedPins.remove(func(pin *wire.ReplicatedPin) bool { return pin.ClientId == request.ClientId })
	if request.Release {
		return true
	}
	if len(r.replicatedPins) >= maxReplicatedPinCount {
		return false
	}
	lifetime := r.pinLifetime + min(time.Duration(request.GracePeriodMs)*time.Millisecond, r.oldPositions.delay)
	r.replicatedPins = append(r.replicatedPins, &wire.ReplicatedPin{
		ClientId: request.ClientId, StartTs: request.StartTs, ExpiryClockNs: int64(r.readClock(now) + lifetime),
	})
	return true
}

// applyReplicatedPins drops the pins that have expired at clock, and lowers safePoint to the others.
func (r *retention) applyReplicatedPins(safePoint keyspace.Timestamp, clock time.Duration) keyspace.Timestamp {
	r.replicatedPins = r.replicatedPins.remove(func(pin *wire.ReplicatedPin) bool { return time.Duration(pin.ExpiryClockNs) < clock })
	for _, pin := range r.replicatedPins {
		safePoint = min(safePoint, pin.StartTs)
	}
	return safePoint
}
