package router

import "time"

// maxTickInterval keeps the search of an almost idle client within about a second.
const maxTickInterval = 250 * time.Millisecond

// callPace measures the average time between the calls of a router. A client's timer, which drives its
// pings and resends, ticks no more often than that. An outage or an overload thus adds work in proportion
// to the load, and not to the number of clients that share it. See journal/load-control.md.
type callPace struct {
	hasCalled  bool
	lastCallAt time.Duration
	averageGap time.Duration
}

func (p *callPace) recordCall(now time.Duration) {
	if p.hasCalled {
		p.averageGap += (min(now-p.lastCallAt, 4*maxTickInterval) - p.averageGap) / 4
	}
	p.hasCalled, p.lastCallAt = true, now
}

func (r *Router) getTickInterval() time.Duration {
	if !r.isClient {
		return tickInterval
	}
	return min(max(r.pace.averageGap, tickInterval), maxTickInterval)
}
