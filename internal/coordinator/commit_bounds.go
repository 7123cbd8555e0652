package coordinator

import (
	"slices"
	"time"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// commitBoundTimeout is the longest time for which RaiseCommitBounds waits for a shard.
const commitBoundTimeout = 2 * time.Second

// RaiseCommitBounds makes each later prewrite in keyRange commit above ts, by a read of no key on each of its shards.
// A commit on a shard that has served no read at ts may otherwise take a lower timestamp. done gets the shards that
// have not confirmed the bound. A caller may stop waiting for done.
func (c *Coordinator) RaiseCommitBounds(keyRange KeyRange, ts keyspace.Timestamp, done func(shardsWithoutBound []keyspace.GroupID)) {
	first, last := c.locateRange(keyRange)
	c.loop.Post(func() {
		var shardsWithoutBound []keyspace.GroupID
		var requests []*wire.Request
		for shard := first; shard <= last; shard++ {
			if c.isClosed || c.router.IsUnreachable(shard) {
				shardsWithoutBound = append(shardsWithoutBound, shard)
			} else {
				requests = append(requests, &wire.Request{Group: shard, Body: &wire.Request_Read{Read: &wire.ReadRequest{Ts: ts}}})
			}
		}
		if len(requests) == 0 {
			done(shardsWithoutBound)
			return
		}
		for _, request := range requests {
			c.call(request, func(response *wire.Response) {
				if response.Error != nil {
					shardsWithoutBound = append(shardsWithoutBound, request.Group)
				}
				if requests = slices.DeleteFunc(requests, func(other *wire.Request) bool { return other == request }); len(requests) == 0 {
					done(shardsWithoutBound)
				}
			})
		}
		// A timeout of the router would restart at each BLOCKED.
		c.loop.After(commitBoundTimeout, func() {
			for _, request := range slices.Clone(requests) {
				c.router.Cancel(request)
			}
		})
	})
}
