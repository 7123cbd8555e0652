package settlement

import (
	"maps"
	"slices"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// attemptTimeout only repeats a request. It is long because it discards a slow response, such as one behind a slow sync.
	attemptTimeout = time.Minute
	retryDelay     = 100 * time.Millisecond
)

// calls repeats the requests of a run until they are answered. One group of requests is in flight at a time.
type calls struct {
	config        Config
	shards        []keyspace.GroupID
	onFailure     func(*wire.Error) // Of the current step.
	isStopped     bool
	pendingShards map[keyspace.GroupID]bool
}

// Cancel ends the run without a further callback. The shards that it has sealed stay closed.
func (c *calls) Cancel() { c.isStopped = true }

// ListPendingShards returns the shards whose responses the current step waits for, in ascending order.
func (c *calls) ListPendingShards() []keyspace.GroupID {
	return slices.Sorted(maps.Keys(c.pendingShards))
}

// callShards sends each shard the result of buildRequest, unless that is nil, and calls done after the
// last response. handleResponse may be nil.
func (c *calls) callShards(buildRequest func(keyspace.GroupID) *wire.SettlementRequest,
	handleResponse func(keyspace.GroupID, *wire.SettlementResponse), done func(),
) {
	c.pendingShards = map[keyspace.GroupID]bool{}
	for _, shard := range c.shards {
		request := buildRequest(shard)
		if request == nil {
			continue
		}
		request.Generation, c.pendingShards[shard] = c.config.Generation, true
		c.callShard(shard, request, func(response *wire.SettlementResponse) {
			if handleResponse != nil {
				handleResponse(shard, response)
			}
			if delete(c.pendingShards, shard); len(c.pendingShards) == 0 {
				done()
			}
		})
	}
	if len(c.pendingShards) == 0 {
		done()
	}
}

func (c *calls) callShard(shard keyspace.GroupID, request *wire.SettlementRequest, done func(*wire.SettlementResponse)) {
	c.config.Caller.Call(&wire.Request{Group: shard, Body: &wire.Request_Settlement{Settlement: request}}, attemptTimeout, func(response *wire.Response) {
		switch code := response.Error.GetCode(); {
		case c.isStopped:
		case response.Error == nil:
			done(response.GetSettlement())
		case code == wire.ErrorCode_UNAVAILABLE, code == wire.ErrorCode_OVERLOADED:
			c.config.Loop.After(retryDelay, func() {
				if !c.isStopped {
					c.callShard(shard, request, done)
				}
			})
		default:
			c.isStopped = true
			c.onFailure(response.Error)
		}
	})
}
