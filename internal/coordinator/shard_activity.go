package coordinator

import (
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A secondary's lock lasts as long as an outage of the primary's shard. A commit therefore prewrites
// no secondary without evidence that this shard replicates. A recent response to any commit of the
// coordinator is such evidence, and saves the round in which a commit would obtain its own.
// See journal/prewrite-order.md.

// activityLatencyFactor is the age, in round trips of a Commit request, at which that evidence expires.
// The commits that an outage catches are thus in proportion to those in flight, at any latency.
const activityLatencyFactor = 2

// shardActivity holds the arrival time of each shard's latest successful response to a prewrite or a
// Commit, or 0. It is indexed by shard, and grows on demand.
type shardActivity []time.Duration

func (a *shardActivity) recordResponse(shard keyspace.GroupID, response *wire.Response, now time.Duration) {
	if missingCount := int(shard) + 1 - len(*a); missingCount > 0 {
		*a = append(*a, make(shardActivity, missingCount)...)
	}
	if response.Error == nil {
		(*a)[shard] = now
	}
}

// hasJustAnswered reports whether shard has replicated a command of c very recently.
func (c *Coordinator) hasJustAnswered(shard keyspace.GroupID) bool {
	since := max(c.loop.Now()-activityLatencyFactor*c.commitLatency, 0)
	return c.assumesBusyShards || int(shard) < len(c.shardActivity) && c.shardActivity[shard] > since
}
