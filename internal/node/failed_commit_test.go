package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/wire"
)

// shardOutageRouter fails every call to shard 1 that follows the probe, after a second.
type shardOutageRouter struct {
	coordinator.Router
	loop eventloop.Loop
}

func (r shardOutageRouter) Call(request *wire.Request, timeout time.Duration, done func(*wire.Response)) {
	if request.Group != 1 || request.GetInspectLock() != nil {
		r.Router.Call(request, timeout, done)
		return
	}
	r.loop.After(time.Second, func() { done(&wire.Response{Error: &wire.Error{Code: wire.ErrorCode_UNAVAILABLE}}) })
}

func TestFailedCommitKeepsItsLocksUntilThePrimaryAnswers(t *testing.T) {
	c := startCluster(t, 3, 2, Config{})
	listLocks := func() []*wire.TxnLocks {
		response := c.callLeader(&wire.Request{Group: 2, Body: &wire.Request_ListLocks{ListLocks: new(wire.ListLocksRequest)}})
		require.Nil(t, response.Error)
		return response.GetLocks().GetTransactions()
	}
	txn := coordinator.New(coordinator.Config{Loop: c.scheduler, Router: shardOutageRouter{c.client, c.scheduler}, ShardCount: 2}).
		Begin(coordinator.Options{Primary: c.findKey(1)}, func(err error) { require.NoError(t, err) })
	c.scheduler.Advance(time.Second)
	require.NoError(t, txn.Put(c.findKey(1), nil))
	require.NoError(t, txn.Put(c.findKey(2), make([]byte, 100<<10)), "a large commit prewrites in parallel")

	c.dropsRequest = func(request *wire.Request) bool { return request.Group == 1 && request.GetInspectLock() == nil }
	var commitErr error
	txn.Commit(func(err error) { commitErr = err })
	c.scheduler.Advance(100 * time.Millisecond)
	require.Len(t, listLocks(), 1)
	c.scheduler.Advance(time.Minute)
	require.ErrorIs(t, commitErr, coordinator.ErrUnavailable)
	require.Len(t, listLocks(), 1)

	c.dropsRequest = func(*wire.Request) bool { return false }
	c.scheduler.Advance(10 * time.Second)
	require.Empty(t, listLocks())
}
