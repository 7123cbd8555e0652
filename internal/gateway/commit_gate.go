package gateway

import (
	"context"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

// uncheckedDivisor is the ratio of budgets.work to the part of it that commits may hold without a check of their shards and keys.
const uncheckedDivisor = 4

// commitGate keeps the commits that wait for an unavailable shard or a lock from filling budgets.work. It is safe for concurrent use.
type commitGate struct {
	unchecked tieredBudget // Counts a part of budgets.work again. Nothing waits for it.

	mutex sync.Mutex
	pings map[keyspace.GroupID]*shardPing // The latest of each shard.
}

// shardPing is shared by the commits for one shard.
type shardPing struct {
	deadline   time.Time // availabilityTimeout after the first of the pings without an answer.
	done       chan struct{}
	answeredAt time.Time // Zero after a failure. It may be read once done is closed.
}

func newCommitGate(workSize int64) *commitGate {
	return &commitGate{unchecked: newTieredBudget(workSize / uncheckedDivisor), pings: map[keyspace.GroupID]*shardPing{}}
}

// admitCommit refuses a commit that holds cost bytes if g.unchecked is full and the shard of one of keys does not
// answer, or checkLocks then fails. Otherwise the caller calls release after the commit.
func (g *commitGate) admitCommit(cluster shardPinger, cost int64, keys iter.Seq[[]byte], checkLocks func() error) (release func(), err error) {
	if cost <= inlineSize {
		return func() {}, nil
	}
	reservation := g.unchecked.selectTier(cost).NewReservation(nil)
	if reservation.TryGrow(cost) {
		return reservation.Release, nil
	}
	pings := map[keyspace.GroupID]*shardPing{}
	for key := range keys {
		if shard := keyspace.LocateKey(key, cluster.ShardCount()); pings[shard] == nil {
			pings[shard] = g.getOrStartPing(cluster, shard)
		}
	}
	for shard, ping := range pings {
		select {
		case <-ping.done:
		case <-time.After(time.Until(ping.deadline)):
		}
		if !ping.isDone() || ping.answeredAt.IsZero() {
			return nil, fmt.Errorf("%w: shard %d does not answer, and the gateway has no memory for another commit that waits", coordinator.ErrUnavailable, shard)
		}
	}
	if err := checkLocks(); err != nil {
		return nil, err
	}
	return func() {}, nil
}

// getOrStartPing returns a ping that is in flight or was answered within availabilityTimeout.
func (g *commitGate) getOrStartPing(cluster shardPinger, shard keyspace.GroupID) *shardPing {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	ping := &shardPing{deadline: time.Now().Add(availabilityTimeout), done: make(chan struct{})}
	switch previous := g.pings[shard]; {
	case previous == nil:
	case !previous.isDone() || time.Since(previous.answeredAt) < availabilityTimeout:
		return previous
	case previous.answeredAt.IsZero():
		ping.deadline = previous.deadline
	}
	g.pings[shard] = ping
	go func() { // It ends with the ping's own timeout, or with the client.
		defer close(ping.done)
		if cluster.PingShard(context.Background(), shard) == nil {
			ping.answeredAt = time.Now()
		}
	}()
	return ping
}

func (p *shardPing) isDone() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}
