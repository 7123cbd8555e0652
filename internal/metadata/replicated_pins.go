package metadata

import (
	"slices"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// maxReplicatedPinCount bounds the size of RetentionState, which each tick replicates.
const maxReplicatedPinCount = 256

// replicatedPins holds the pins of backups, which outlast a leader change while their client is
// unreachable and have no age limit. The slice and its elements are immutable.
type replicatedPins []*wire.ReplicatedPin

func (p replicatedPins) remove(isRemoved func(*wire.ReplicatedPin) bool) replicatedPins {
	return slices.DeleteFunc(slices.Clone(p), isRemoved)
}

// setReplicatedPin replaces or releases a pin, which the next tick replicates. It returns false if there are too many.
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
