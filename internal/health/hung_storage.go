package health

import "slices"

// hungStorageTicks is the duration of a stall after which storage counts as hung rather than overloaded.
const hungStorageTicks = 100

// IsStorageHung reports whether a sync or a replica of the local node has been stalled throughout the last
// hungStorageTicks. It may be called from any goroutine.
func (m *Monitor) IsStorageHung() bool { return m.assessment.Load().isStorageHung }

// trackStorageStall counts the current tick, and returns the next result of IsStorageHung.
func (m *Monitor) trackStorageStall() bool {
	isStalled := func(meter *LoopMeter) bool { return meter.describeStall(ProgressTimeoutTicks*m.config.Interval) != "" }
	if m.storageStallTicks++; !slices.ContainsFunc(m.meters, isStalled) {
		m.storageStallTicks = 0
	}
	return ProgressTimeoutTicks+m.storageStallTicks >= hungStorageTicks
}
