package bench

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/primakv/primakv"
	internalclient "github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/loadcontrol"
)

// statsTimeout keeps a client with a backlog from delaying the next interval.
const statsTimeout = intervalDuration / 2

// ShardState is the state of a client's admission queue for one shard, at the end of an Interval.
// Merge adds those of all generators, and takes the longest round trip.
type ShardState struct {
	Shard    keyspace.GroupID `json:"shard"` // 0 is the queue that all new transactions pass.
	Limit    float64          `json:"limit"`
	InFlight int              `json:"in_flight"`
	Waiters  int              `json:"waiters"`
	// These three cover the interval.
	Waits       uint64  `json:"waits"`
	WaitSeconds float64 `json:"wait_s"`
	Refusals    uint64  `json:"refusals"`

	RoundTripMilliseconds float64 `json:"round_trip_ms"`
	IsShedding            bool    `json:"is_shedding,omitempty"`
	IsSuspended           bool    `json:"is_suspended,omitempty"` // The shard has no responsive leader.
}

func (s *ShardState) isCongested() bool {
	return s.Waiters > 0 || s.Waits > 0 || s.Refusals > 0 || s.IsShedding || s.IsSuspended
}

// newShardState describes the time from earlier to current.
func newShardState(shard keyspace.GroupID, earlier, current loadcontrol.ShardStats) ShardState {
	return ShardState{
		Shard: shard, Limit: divide(current.Limit, 1), InFlight: current.InFlight, Waiters: current.Waiters,
		Waits: current.WaitCount - earlier.WaitCount, Refusals: current.RefusalCount - earlier.RefusalCount,
		WaitSeconds:           divide((current.WaitTime - earlier.WaitTime).Seconds(), 1),
		RoundTripMilliseconds: divide(float64(current.RoundTrip), float64(time.Millisecond)),
		IsShedding:            current.IsShedding, IsSuspended: current.IsSuspended,
	}
}

// selectShardStates returns the congested ones of all, that of shard 0, and the one with the longest
// round trip. The states of hundreds of healthy shards would make up most of a result.
func selectShardStates(all []ShardState) []ShardState {
	if len(all) == 0 {
		return nil
	}
	slowest := slices.MaxFunc(all, func(a, b ShardState) int { return cmp.Compare(a.RoundTripMilliseconds, b.RoundTripMilliseconds) })
	return slices.Clone(slices.DeleteFunc(all, func(state ShardState) bool {
		return !state.isCongested() && state.Shard != loadcontrol.AnyShard && state.Shard != slowest.Shard
	}))
}

// sumShardStates returns one element for each shard in states, in ascending order.
func sumShardStates(states []ShardState) []ShardState {
	sums := map[keyspace.GroupID]ShardState{}
	for _, state := range states {
		sum := sums[state.Shard]
		sums[state.Shard] = ShardState{
			Shard: state.Shard, Limit: divide(sum.Limit+state.Limit, 1), InFlight: sum.InFlight + state.InFlight,
			Waiters: sum.Waiters + state.Waiters, Waits: sum.Waits + state.Waits, Refusals: sum.Refusals + state.Refusals,
			WaitSeconds:           divide(sum.WaitSeconds+state.WaitSeconds, 1),
			RoundTripMilliseconds: max(sum.RoundTripMilliseconds, state.RoundTripMilliseconds),
			IsShedding:            sum.IsShedding || state.IsShedding, IsSuspended: sum.IsSuspended || state.IsSuspended,
		}
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b ShardState) int { return cmp.Compare(a.Shard, b.Shard) })
}

// clientSampler turns the cumulative statistics of one client into those of successive periods.
type clientSampler struct {
	client   *primakv.Client // May be nil.
	previous internalclient.Stats
}

// takeSample describes the time since the previous sample. If the client does not answer within
// statsTimeout, it returns nothing, and the next sample covers that time too.
func (s *clientSampler) takeSample() (reruns map[string]int64, shards []ShardState) {
	if s.client == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), statsTimeout)
	defer cancel()
	current, err := (*internalclient.Client)(s.client).GetStats(ctx)
	if err != nil {
		return nil, nil
	}
	for cause, count := range current.Reruns {
		if added := count - s.previous.Reruns[cause]; added > 0 {
			reruns = addCounts(reruns, map[string]int64{coordinator.Cause(cause).String(): int64(added)})
		}
	}
	for index, stats := range current.Shards {
		var earlier loadcontrol.ShardStats
		if index < len(s.previous.Shards) {
			earlier = s.previous.Shards[index]
		}
		shards = append(shards, newShardState(keyspace.GroupID(index), earlier, stats))
	}
	s.previous = current
	return reruns, selectShardStates(shards)
}
