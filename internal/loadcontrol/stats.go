package loadcontrol

import "time"

const (
	// sheddingMemory is how long ShardStats.IsShedding holds after a refusal.
	sheddingMemory = time.Second
	// roundTripWeight is the number of responses over which ShardStats.RoundTrip averages.
	roundTripWeight = 16
)

// ShardStats describes the admission queues of one shard, or those of AnyShard, in one or more controllers.
type ShardStats struct {
	Limit    float64 // Of InFlight.
	InFlight int     // The slots in use.
	Waiters  int

	// These are totals since the creation of the controllers.
	WaitCount    uint64        // The waits that have ended, in any way.
	WaitTime     time.Duration // Of those waits.
	RefusalCount uint64        // It includes the transactions that were refused without a wait.

	// RoundTrip is the highest moving average among the controllers with recent responses. It includes lock waits.
	RoundTrip   time.Duration
	IsShedding  bool // A transaction was refused within the last second.
	IsSuspended bool // The group has no responsive leader.
}

// queueCounters is the part of an admissionQueue that only ShardStats reads.
type queueCounters struct {
	waitCount, refusalCount uint64
	waitTime                time.Duration
	sheddingEnd             time.Duration
	roundTrip, answeredAt   time.Duration
}

func (c *queueCounters) recordWait(waited time.Duration) {
	c.waitCount, c.waitTime = c.waitCount+1, c.waitTime+waited
}

func (c *queueCounters) recordRefusals(count int, now time.Duration) {
	c.refusalCount, c.sheddingEnd = c.refusalCount+uint64(count), now+sheddingMemory
}

func (c *queueCounters) recordRoundTrip(roundTrip, now time.Duration) {
	c.roundTrip, c.answeredAt = c.roundTrip+(roundTrip-c.roundTrip)/roundTripWeight, now
}

// AddStats adds the queues of c to stats, which is indexed by group, and returns the result.
func (c *Controller) AddStats(stats []ShardStats) []ShardStats {
	stats = append(stats, make([]ShardStats, max(len(c.shards), 1, len(stats))-len(stats))...)
	c.countEarlyRefusals(c.loop.Now())
	c.anyShard.addStats(&stats[AnyShard])
	for shard, q := range c.shards {
		if q != nil {
			q.addStats(&stats[shard])
		}
	}
	return stats
}

func (q *admissionQueue) addStats(stats *ShardStats) {
	counters, now := &q.counters, q.loop.Now()
	stats.Limit += q.limit.value
	stats.InFlight += q.slots.usage
	stats.Waiters += q.waiters.length
	stats.WaitCount += counters.waitCount
	stats.WaitTime += counters.waitTime
	stats.RefusalCount += counters.refusalCount
	if now-counters.answeredAt <= maxDelayAge {
		stats.RoundTrip = max(stats.RoundTrip, counters.roundTrip)
	}
	stats.IsShedding = stats.IsShedding || now < counters.sheddingEnd
	stats.IsSuspended = stats.IsSuspended || q.isSuspended
}
