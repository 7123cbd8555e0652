package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

const (
	lockHolderCount  = 2000
	digestWatchCount = 500
)

func formatJobKey(index uint64) []byte { return fmt.Appendf(nil, "%sjob/%05d", localTag, index) }

func (c *watchClient) sendWithoutReply(request *wire.Request) {
	request.Group = c.leader.config.Group
	c.leader.HandleCall(rpc.Call{Request: request, Responder: c})
	c.loop.Advance(0)
	c.isProposalRequested = true
	c.replicate()
}

func (c *watchClient) lockJob(startTS keyspace.Timestamp) {
	c.sendWithoutReply(&wire.Request{Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
		StartTs: startTS, Primary: []byte(localTag), Participants: []uint32{1, 2}, TtlMs: 60_000,
		Mutations: []*wire.Mutation{{Key: formatJobKey(startTS)}},
	}}})
}

func (c *watchClient) abortJob(startTS keyspace.Timestamp) {
	c.sendWithoutReply(&wire.Request{Body: &wire.Request_Abort{Abort: &wire.AbortRequest{StartTs: startTS, Primary: []byte(localTag)}}})
}

// prepareDigestWatches locks jobs 1 to lockHolderCount. Each returned watch covers the last job, from the job that getFirstJob returns.
func prepareDigestWatches(t *testing.T, getFirstJob func(watchID uint64) uint64) (c *watchClient, watches []*wire.Watch) {
	c = &watchClient{harness: newHarness(t)}
	for index := range uint64(lockHolderCount) {
		c.lockJob(index + 1)
	}
	require.Len(t, c.leader.locks.Txns(), lockHolderCount)
	for id := range uint64(digestWatchCount) {
		added := &wire.Watch{Id: id, Kind: wire.WatchKind_WATCH_CHANGE, Range: &wire.KeyRange{Start: formatJobKey(getFirstJob(id))}, AfterTs: lockHolderCount + 1 + id}
		added.LockDigest = c.leader.leader.hashLockHolders(added.Range, added.AfterTs)
		watches = append(watches, added)
	}
	return c, watches
}

// pollFiredCount waits for duration and returns the number of watches that have fired so far.
func (c *watchClient) pollFiredCount(duration time.Duration) int {
	c.poll(new(wire.WatchRequest))
	c.loop.Advance(duration)
	c.poll(new(wire.WatchRequest))
	return len(c.firedIDs)
}

func TestLockDigestChecksOfDistinctRangesYield(t *testing.T) {
	c, watches := prepareDigestWatches(t, func(watchID uint64) uint64 { return watchID })
	c.abortJob(lockHolderCount)
	c.poll(&wire.WatchRequest{Added: watches})
	require.Less(t, len(c.firedIDs), digestWatchCount/10, "digests checked without yielding")
	c.poll(&wire.WatchRequest{RemovedIds: []uint64{digestWatchCount - 1}})
	require.Equal(t, digestWatchCount-1, c.pollFiredCount(100*time.Millisecond))
}

func TestLockDigestChecksOfOneRangeShareOnePass(t *testing.T) {
	c, watches := prepareDigestWatches(t, func(uint64) uint64 { return 0 })
	c.abortJob(lockHolderCount)
	c.poll(&wire.WatchRequest{Added: watches})
	require.Len(t, c.firedIDs, digestWatchCount)
}

func TestYoungerLockChangesNoLockDigest(t *testing.T) {
	c, watches := prepareDigestWatches(t, func(watchID uint64) uint64 { return watchID })
	c.lockJob(lockHolderCount + digestWatchCount)
	c.poll(&wire.WatchRequest{Added: watches})
	require.Zero(t, c.pollFiredCount(100*time.Millisecond))
}
