package client

import (
	"context"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/loadcontrol"
)

// Stats shows where the transactions of a client wait, and why they are rerun.
type Stats struct {
	// Shards is indexed by shard, and may omit the last ones if they were never used. Index 0 is the
	// queue that every new transaction passes.
	Shards []loadcontrol.ShardStats
	// Reruns counts the reruns of Run since Open, by the coordinator.Cause of the failed attempt.
	Reruns [coordinator.CauseCount]uint64
}

// GetStats sends no request, but waits for each event loop of c.
func (c *Client) GetStats(ctx context.Context) (Stats, error) {
	var stats Stats
	for cause := range stats.Reruns {
		stats.Reruns[cause] = c.rerunCounts[cause].Load()
	}
	for index := range c.workers {
		addStats := func(done func(error)) { c.workers[index].coordinator.AddShardStats(&stats.Shards, done) }
		if err := c.fetch(ctx, fetchFunc(addStats)); err != nil {
			return Stats{}, err
		}
	}
	return stats, nil
}

func (c *Client) countRerun(failure error) {
	cause, _ := coordinator.ClassifyFailure(failure)
	c.rerunCounts[cause].Add(1)
}
