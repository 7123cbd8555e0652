package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// This file tells a caller that can choose its keys, such as a job queue, which shards to avoid.

// outageTimeout is how long after a failure a shard may leave its ping unanswered.
const outageTimeout = 500 * time.Millisecond

// outageTable holds the shards with an unanswered ping.
type outageTable struct {
	pings     sync.Map // From a keyspace.GroupID to an *outagePing.
	pingCount atomic.Int64

	checkSemaphores sync.Map // From a keyspace.GroupID to a chan struct{}. See startBackgroundChecks.
}

type outagePing struct {
	deadline   time.Time
	isAnswered chan struct{}
	// pingRelatedShards has an effect at most once. Its pings do not spread further, which on a slow link would never end.
	pingRelatedShards func()
	lockedKeys        sync.Map // The set of the keys, as strings, that were found locked with a primary on this shard.
}

// CheckShardsOnFailure makes the client ping the shards of keys if a read or the commit of t gets no answer.
func (t *Txn) CheckShardsOnFailure(keys iter.Seq[[]byte]) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.checkedKeys = append(t.checkedKeys, keys)
}

// CountUnresolvedPages is coordinator.Txn.CountUnresolvedPages.
func (t *Txn) CountUnresolvedPages() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.txn.CountUnresolvedPages()
}

// CountUnconfirmedPages is coordinator.Txn.CountUnconfirmedPages.
func (t *Txn) CountUnconfirmedPages() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.txn.CountUnconfirmedPages()
}

// RewindQueueScans is coordinator.Txn.RewindQueueScans.
func (t *Txn) RewindQueueScans() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.txn.RewindQueueScans()
}

// ReleaseEntries is coordinator.Txn.ReleaseEntries, and waits until the leaders have answered.
func (t *Txn) ReleaseEntries(keys [][]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.txn.ReleaseEntries(keys)
	t.waitForReleases()
}

// ForgetReads is coordinator.Txn.ForgetReads. It sends no request.
func (t *Txn) ForgetReads(keys [][]byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.txn.ForgetReads(keys)
}

// CancelCommitInOutage makes the commit of t end with context.Canceled if the shard of its primary is unavailable.
// It would otherwise wait for its outcome until that shard returns.
func (t *Txn) CancelCommitInOutage() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isCancelledInOutage = true
}

// withOutageCancel returns a context that also ends once a ping of the shard of key has timed out.
func (c *Client) withOutageCancel(ctx context.Context, key []byte) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(outageTimeout, func() {
		defer cancel()
		shard := keyspace.LocateKey(key, c.ShardCount())
		for ctx.Err() == nil && !errors.Is(c.PingShard(ctx, shard), coordinator.ErrUnavailable) {
			time.Sleep(outageTimeout)
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// checkShards follows a call that returned err. It requires t.mutex.
func (t *Txn) checkShards(ctx context.Context, err error) {
	for _, keys := range t.checkedKeys {
		t.client.CheckShards(ctx, err, keys)
	}
}

// CheckShards pings the shards of keys if callErr means that a call with callCtx has got no answer.
func (c *Client) CheckShards(callCtx context.Context, callErr error, keys iter.Seq[[]byte]) {
	if callErr != nil && (callCtx.Err() != nil || errors.Is(callErr, coordinator.ErrUnavailable)) {
		for key := range keys {
			c.startOutagePing(keyspace.LocateKey(key, c.ShardCount()))
		}
	}
}

// startOutagePing pings shard until it answers or c is closed. Once IsUnavailable reports shard, the shards that may
// have failed with it are pinged too, so that a caller does not need a timeout to find each of them.
func (c *Client) startOutagePing(shard keyspace.GroupID) {
	c.pingUntilAnswered(shard, sync.OnceFunc(func() {
		for _, related := range c.listRelatedShards(shard) {
			c.pingUntilAnswered(related, func() {})
		}
	}))
}

// listRelatedShards returns the other shards that have no majority without the nodes of shard, or none if c is closed.
func (c *Client) listRelatedShards(shard keyspace.GroupID) (related []keyspace.GroupID) {
	first, clusterMaps := &c.workers[0], make(chan *wire.ClusterMap, 1)
	first.loop.Post(func() { clusterMaps <- first.router.ClusterMap() })
	select {
	case <-c.lifetime.Done():
	case clusterMap := <-clusterMaps:
		isSuspected := func(nodeID uint32) bool { return slices.Contains(clusterMap.Groups[shard].NodeIds, nodeID) }
		for index, group := range clusterMap.Groups {
			other, remainingIDs := keyspace.GroupID(index), slices.DeleteFunc(slices.Clone(group.NodeIds), isSuspected)
			if other != shard && other != keyspace.MetadataGroup && len(remainingIDs) <= len(group.NodeIds)/2 {
				related = append(related, other)
			}
		}
	}
	return related
}

func (c *Client) pingUntilAnswered(shard keyspace.GroupID, pingRelatedShards func()) {
	ping := &outagePing{deadline: time.Now().Add(outageTimeout), isAnswered: make(chan struct{}), pingRelatedShards: pingRelatedShards}
	if _, isPending := c.outages.pings.LoadOrStore(shard, ping); isPending {
		return
	}
	c.outages.pingCount.Add(1)
	go func() {
		for errors.Is(c.PingShard(c.lifetime, shard), coordinator.ErrUnavailable) {
			time.Sleep(outageTimeout)
		}
		c.outages.pings.Delete(shard)
		c.outages.pingCount.Add(-1)
		close(ping.isAnswered)
	}()
}

// MayHaveOutage reports whether IsUnavailable or IsLockedInOutage can be true for any key.
func (c *Client) MayHaveOutage() bool { return c.outages.pingCount.Load() > 0 }

// IsUnavailable reports whether the shard of key has not answered since a failure. See Txn.CheckShardsOnFailure.
// It waits until outageTimeout after that failure.
func (c *Client) IsUnavailable(key []byte) bool {
	stored, isPending := c.outages.pings.Load(keyspace.LocateKey(key, c.ShardCount()))
	if !isPending {
		return false
	}
	ping := stored.(*outagePing)
	select {
	case <-ping.isAnswered:
		return false
	case <-time.After(time.Until(ping.deadline)):
		ping.pingRelatedShards()
		return true
	}
}
