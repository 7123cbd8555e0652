package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

func TestCallWithProgressOutlastsItsTimeoutAndDelaysNoResend(t *testing.T) {
	const timeout, duration = 5 * time.Second, time.Minute
	c := newCluster()
	c.serveRead = func(call rpc.Call) {
		for elapsed := rpc.MaxWait; elapsed < duration; elapsed += rpc.MaxWait {
			c.After(elapsed, func() { call.Fail(&wire.Error{Code: wire.ErrorCode_QUEUED}) })
		}
		c.After(duration, func() { call.Reply(new(wire.Response)) })
	}
	longRead := c.call(newRead(), timeout)
	c.Advance(duration / 2)
	require.Equal(t, 1, c.countSent(isRead))

	c.serveRead = func(rpc.Call) { c.serveRead = nil } // The first copy is lost.
	lostRead := c.call(newRead(), timeout)
	c.Advance(duration)
	requireSuccess(t, longRead, lostRead)
}

func TestTimeoutBlamesNoMissingLeaderWhileTheLeaderResponds(t *testing.T) {
	c := newCluster()
	c.serveRead = func(rpc.Call) {}
	read := c.call(newRead(), 5*time.Second)
	c.Advance(6 * time.Second)
	requireCode(t, wire.ErrorCode_UNAVAILABLE, read)
	require.Equal(t, "node a leads group 1 and responds, but made no progress on the request for 5s", read.response.Error.Message)
}

func TestTimeoutNamesTheRefusalOfALeaderThatAnswersPings(t *testing.T) {
	c := newCluster()
	c.serveRead = func(call rpc.Call) {
		c.After(rpc.MaxWait, func() { call.Fail(rpc.Errorf(wire.ErrorCode_UNAVAILABLE, "table 1 is damaged")) })
	}
	read := c.call(newRead(), 5*time.Second)
	c.Advance(6 * time.Second)
	requireCode(t, wire.ErrorCode_UNAVAILABLE, read)
	require.Contains(t, read.response.Error.Message, "table 1 is damaged")
}
