package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/rpc"
)

// sendReads sends one read each millisecond for duration.
func (c *fakeCluster) sendReads(duration time.Duration) {
	for range duration / time.Millisecond {
		c.call(newRead(), longTimeout)
		c.Advance(time.Millisecond)
	}
}

func TestSlowLeaderIsCongestedUntilItCatchesUp(t *testing.T) {
	c := newCluster()
	c.sendReads(10 * time.Millisecond)
	c.delay = func() time.Duration { return 75 * time.Millisecond }
	c.sendReads(300 * time.Millisecond)
	require.Equal(t, wire.ErrorCode_OVERLOADED, c.router.CheckCongestion(1).GetCode())
	require.Nil(t, c.router.CheckCongestion(0))

	c.Advance(time.Second)
	require.Nil(t, c.router.CheckCongestion(1))
}

func TestDistantLeaderIsNotCongested(t *testing.T) {
	c := newCluster()
	c.delay = func() time.Duration { return 75 * time.Millisecond }
	c.sendReads(time.Second)
	require.Nil(t, c.router.CheckCongestion(1))
}

func TestSilentLeaderIsCongested(t *testing.T) {
	c := newCluster()
	c.nodes["a"].isSilent = true
	c.sendReads(300 * time.Millisecond)
	require.Equal(t, wire.ErrorCode_UNAVAILABLE, c.router.CheckCongestion(1).GetCode())
}

func TestLockWaitsAreNoCongestion(t *testing.T) {
	c := newCluster()
	c.serveRead = func(call rpc.Call) {
		c.After(rpc.MaxWait, func() { call.Fail(&wire.Error{Code: wire.ErrorCode_BLOCKED}) })
	}
	for range 100 {
		c.call(newRead(), longTimeout)
	}
	for range 2000 {
		c.Advance(time.Millisecond)
		require.Nil(t, c.router.CheckCongestion(1))
	}
}
