package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// fillWindow starts reads until the window of group 1 is full. The result holds what its next waiter got.
func (c *fakeCluster) fillWindow(timeout time.Duration) *result {
	window := c.router.GetWindow(1)
	for window.IsOpen() {
		c.call(newRead(), timeout)
	}
	waiter := new(result)
	window.Wait(0, func(failure *wire.Error) { waiter.response = &wire.Response{Error: failure} })
	return waiter
}

func TestCallsBehindLocksDoNotKeepTheWindowFull(t *testing.T) {
	c := newCluster()
	c.serveRead = func(rpc.Call) {}
	waiter := c.fillWindow(longTimeout)
	c.Advance(50 * time.Millisecond)
	require.Nil(t, waiter.response)
	c.Advance(100 * time.Millisecond)
	requireSuccess(t, waiter)
}

func TestLeaderlessGroupHoldsOnlyItsOwnTxns(t *testing.T) {
	c := newCluster()
	c.nodes["a"].isDown = true
	waiter := c.fillWindow(longTimeout)
	c.Advance(2 * time.Second)
	require.Nil(t, waiter.response)
	require.True(t, c.router.GetWindow(0).IsOpen())
	c.nodes["b"].leader, c.nodes["c"].leader = "b", "b"
	c.Advance(150 * time.Millisecond)
	requireSuccess(t, waiter)
	require.Zero(t, c.router.GetWindow(1).GetUsage())
}

func TestTimeoutOfACallFailsTheWaiters(t *testing.T) {
	c := newCluster()
	c.nodes["a"].isDown = true
	waiter := c.fillWindow(time.Second)
	c.Advance(1100 * time.Millisecond)
	requireCode(t, wire.ErrorCode_UNAVAILABLE, waiter)
}

func TestQueuedCallIsResentOnlyAfterMaxQueueTime(t *testing.T) {
	c := newCluster()
	c.serveRead = func(call rpc.Call) { call.Fail(&wire.Error{Code: wire.ErrorCode_QUEUED}) }
	read := c.call(newRead(), longTimeout)
	c.Advance(rpc.MaxQueueTime + rpc.MaxWait)
	require.Equal(t, 1, c.countSent(isRead))
	require.Zero(t, c.router.GetWindow(1).GetUsage())
	c.serveRead = nil
	c.Advance(time.Second)
	requireSuccess(t, read)
}

func TestIdleClientSearchesSlowlyUntilItGetsBusy(t *testing.T) {
	c := newCluster()
	c.router = router.New(router.Config{Loop: c, Sender: c, IsClient: true})
	c.router.SetClusterMap(c.clusterMap)
	for range 5 {
		c.startReads(1)
		c.Advance(time.Second)
	}
	c.nodes["a"].isDown = true
	reads := c.startReads(1)
	c.Advance(2 * time.Second)
	require.Less(t, c.countSent(isPing), 20)

	reads = append(reads, c.startReads(1000)...)
	c.nodes["b"].leader, c.nodes["c"].leader = "b", "b"
	c.Advance(100 * time.Millisecond)
	requireSuccess(t, reads...)
}

func TestRepeatsOfBlockedCallsDoNotFillTheWindow(t *testing.T) {
	c := newCluster()
	c.serveRead = func(call rpc.Call) {
		c.After(rpc.MaxWait, func() { call.Fail(&wire.Error{Code: wire.ErrorCode_BLOCKED}) })
	}
	const readCount = 1000
	for range readCount {
		c.call(newRead(), longTimeout)
		c.Advance(2 * time.Millisecond)
	}
	c.Advance(rpc.MaxWait)
	for range 1000 {
		require.Zero(t, c.router.GetWindow(1).GetUsage())
		c.Advance(time.Millisecond)
	}
	require.Greater(t, c.countSent(isRead), 3*readCount)
}
