package eventloop

import "time"

// The measurements behind these values are in journal/tick.md.
const (
	// loadWindow is the time over which the load is measured. A shorter burst is not delayed.
	loadWindow = 100 * time.Millisecond

	// minInterval is the shortest interval that saves more than the ticks' own batching does.
	minInterval = 300 * time.Microsecond
	maxInterval = 2 * time.Millisecond
	// The limit on the interval grows from 0 at minTickedRate requests per second, to maxInterval at
	// fullTickedRate. A tick would combine little at a lower rate.
	minTickedRate  = 8_000
	fullTickedRate = 24_000

	// intervalPerSender is about twice the cost of one read and one write.
	intervalPerSender = 50 * time.Microsecond
	// baseLimit bounds the interval that the senders select, and that which the pressure selects. Only
	// both together reach maxInterval.
	baseLimit = maxInterval / 2

	// maxTrialUtilization leaves room for the CPU time that an intervalTrial adds.
	maxTrialUtilization = 0.5

	// minParallelRate is the requests per second from which input often arrives during a tick.
	minParallelRate = 1_500
	// serialOverlapDelay is the overlap delay of a node that has no use for parallel ticks.
	serialOverlapDelay = 500 * time.Microsecond
	// lightOverlapDelay replaces it below minParallelRate and maxLightInputRate bytes per second. A
	// timer that precedes the kernel's own next tick reprograms the hardware, which is slow in a
	// virtual machine.
	lightOverlapDelay = 10 * time.Millisecond
	maxLightInputRate = 2 << 20
)

// pace is the timing of the ticks.
type pace struct {
	// interval is the minimum time between the starts of two ticks.
	interval time.Duration
	// overlapDelay is the time after which a tick no longer keeps the next one from starting.
	overlapDelay time.Duration
}

// tickLoad describes one loadWindow.
type tickLoad struct {
	requestRate float64 // Per second.
	// senderCount is the number of connections that share the requests. It is the reciprocal of the
	// probability that two requests have the same sender, so a rare sender hardly counts.
	senderCount float64
	pressure    int     // See pressureGauge.
	inputRate   float64 // In bytes per second.
}

// selectPace returns the pace for load. An interval adds latency to each hop, and so lowers the rate
// of callers that wait for their responses. It is used only where it combines the packets of many
// senders, or where threads wait for processors anyway.
func selectPace(load tickLoad) pace {
	forSenders := min(time.Duration(load.senderCount*float64(intervalPerSender)), baseLimit)
	interval := forSenders + time.Duration(load.pressure)*baseLimit/maxPressure
	fraction := min((load.requestRate-minTickedRate)/(fullTickedRate-minTickedRate), 1)
	interval = min(interval, time.Duration(fraction*float64(maxInterval)))
	switch {
	case interval >= minInterval:
		return pace{interval: interval, overlapDelay: interval}
	case load.requestRate >= minParallelRate && load.pressure == 0:
		return pace{}
	case load.requestRate < minParallelRate && load.inputRate < maxLightInputRate:
		return pace{overlapDelay: lightOverlapDelay}
	}
	return pace{overlapDelay: serialOverlapDelay}
}

// paceController selects the pace of a Ticker from its measurements.
type paceController struct {
	load     tickLoad // Of the latest window.
	meter    loadMeter
	pressure pressureGauge
	trial    intervalTrial
}

func (c *paceController) recordRequests(sender *senderLoad, count int) {
	c.meter.recordRequests(sender, count)
	c.trial.requestCount += count
}

// update returns the pace of a tick that starts now.
func (c *paceController) update(now time.Time) pace {
	if load, hasEnded := c.meter.tryEndWindow(now.Sub(clockOrigin)); hasEnded {
		c.load = load
		if load.requestRate >= minParallelRate { // The pace of a lower rate does not depend on it.
			c.load.pressure = c.pressure.getLevel()
		}
	}
	withoutSenders := c.load
	withoutSenders.senderCount = 0
	full, reduced := selectPace(c.load), selectPace(withoutSenders)
	hasRoom := c.trial.isHarmful() || c.pressure.getUtilization() < maxTrialUtilization
	c.trial.advance(now, full != reduced && hasRoom && c.load.pressure == 0)
	if c.trial.allowsInterval() || c.load.pressure > 0 {
		return full
	}
	return reduced
}

// loadMeter measures the tickLoad of consecutive windows.
type loadMeter struct {
	windowStart  time.Duration
	requestCount int
	inputSize    int
	// squareSum is the sum over the senders of their squared numbers of requests.
	squareSum int
}

// senderLoad is the part of a loadMeter for one sender.
type senderLoad struct {
	windowStart  time.Duration
	requestCount int
}

func (m *loadMeter) recordRequests(sender *senderLoad, count int) {
	if sender.windowStart != m.windowStart {
		*sender = senderLoad{windowStart: m.windowStart}
	}
	m.squareSum += count * (2*sender.requestCount + count)
	m.requestCount += count
	sender.requestCount += count
}

// tryEndWindow returns the load of the current window if that has lasted loadWindow.
func (m *loadMeter) tryEndWindow(now time.Duration) (tickLoad, bool) {
	elapsed, requestCount := now-m.windowStart, float64(m.requestCount)
	if elapsed < loadWindow {
		return tickLoad{}, false
	}
	load := tickLoad{
		requestRate: requestCount / elapsed.Seconds(),
		inputRate:   float64(m.inputSize) / elapsed.Seconds(),
		senderCount: requestCount * requestCount / float64(max(m.squareSum, 1)),
	}
	*m = loadMeter{windowStart: now}
	return load, true
}
