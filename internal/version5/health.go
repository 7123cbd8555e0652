package version5

import (
	"slices"
	"time"

	"github.com/primakv/primakv/internal/wire"
)

// A metadata leader of version 5 judges no node. Each node compares itself with the peak delays in
// the health probes of its peers.

// The indexes of wire.HealthProbe.PeakDelaysNs.
const (
	currentPeakIndex   = iota // The longest delay of the last 2 s.
	recurringPeakIndex        // The same for recurringPeakSeconds.
	distanceIndex             // The round trip to the median peer.
	peakCount
)

const (
	recurringPeakSeconds = 20
	// A node whose CPUs sustain saturationDelay has no capacity for more leaderships. For
	// saturationDuration it reports saturatedPeak, against which only a stopped node is slow.
	saturationDelay    = 50 * time.Millisecond
	saturationDuration = 10 * time.Second
	saturatedPeak      = time.Second
	// For startupDuration a node knows only a part of its delay, and also reports saturatedPeak.
	startupDuration = 2 * time.Second
	// From busyDelay, round trips measure a backlog, which moves with the leaderships.
	busyDelay = 20 * time.Millisecond
)

// DelayHistory derives the probe fields of version 5 from the reports of the local node. The zero
// value is empty.
type DelayHistory struct {
	peaks          [recurringPeakSeconds]time.Duration // Indexed by second, modulo the length.
	latestSecond   int
	saturatedUntil time.Duration
	latest         *wire.DelayReport
	peakDelaysNs   []int64 // Immutable, since probes share it.
}

// RecordReport retains report. loadedPeak is its peak, including the delays that its load explains.
func (h *DelayHistory) RecordReport(report *wire.DelayReport, loadedPeak, now time.Duration) {
	if h.latest == nil {
		h.saturatedUntil = now + startupDuration
	}
	second := int(now / time.Second)
	for expired := max(h.latestSecond, second-len(h.peaks)) + 1; expired <= second; expired++ {
		h.peaks[expired%len(h.peaks)] = 0
	}
	h.peaks[second%len(h.peaks)] = max(h.peaks[second%len(h.peaks)], loadedPeak)
	h.latest, h.latestSecond = report, second

	sustained := time.Duration(report.SustainedNs)
	if sustained > saturationDelay && report.SustainedCause == wire.DelayCause_DELAY_CPU {
		h.saturatedUntil = now + saturationDuration
	}
	var minPeak time.Duration
	if now < h.saturatedUntil {
		minPeak = saturatedPeak
	}
	distance := time.Duration(report.DistanceNs)
	if max(sustained, time.Duration(report.QueueingNs)) > busyDelay || report.IsBulkLoading {
		distance = max(distance, loadedPeak)
	}
	h.peakDelaysNs = []int64{
		currentPeakIndex:   int64(max(loadedPeak, minPeak)),
		recurringPeakIndex: int64(max(slices.Max(h.peaks[:]), minPeak)),
		distanceIndex:      int64(max(distance, minPeak)),
	}
}

// CompleteProbe sets the fields of version 5 in an outgoing probe.
func (h *DelayHistory) CompleteProbe(probe *wire.HealthProbe) {
	probe.PeakDelaysNs = h.peakDelaysNs
	probe.IsWriting, probe.IsLeading = h.latest.GetIsWriting(), h.latest.GetIsLeading()
	hasBacklog := h.latest.GetHasLinkBacklog()
	probe.IsDelayedByLoad, probe.WasLinkSaturated = hasBacklog, hasBacklog
}

// AdaptProbe sets the condition and the slowness in a received probe of a node of version 5.
// faultSlowness is that of a node which is not normal.
func AdaptProbe(probe *wire.HealthProbe, faultSlowness float32) {
	if probe.Slowness != 0 {
		return
	}
	if probe.LacksOracle { // It gets no leadership, but keeps those that it has.
		probe.Condition = max(probe.Condition, wire.HealthCondition_HEALTH_COOLDOWN)
	}
	probe.Slowness = 1
	if probe.Condition != wire.HealthCondition_HEALTH_NORMAL {
		probe.Slowness = faultSlowness
	}
}

// MakeDelayReport returns what the node nodeID contributes to the references of a judge, or nil if
// probe lacks the fields of version 5. The report has no delay for which that node could be evicted.
func MakeDelayReport(nodeID uint32, probe *wire.HealthProbe) *wire.DelayReport {
	peaks := probe.GetPeakDelaysNs()
	if len(peaks) != peakCount {
		return nil
	}
	report := &wire.DelayReport{
		NodeId: nodeID, QueueingNs: peaks[currentPeakIndex],
		IsWriting: probe.IsWriting, IsLeading: probe.IsLeading, HasLinkBacklog: probe.IsDelayedByLoad,
	}
	if peaks[distanceIndex] < int64(saturatedPeak) {
		report.DistanceNs = peaks[distanceIndex]
	}
	return report
}
