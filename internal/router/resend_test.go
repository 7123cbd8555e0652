package router_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNotifyOnResendReportsOnlyTheSecondCopy(t *testing.T) {
	c := newCluster()
	*c.nodes["a"] = fakeNode{isUnresponsive: true}
	request, resendCount := newRead(), 0
	read := c.call(request, time.Minute)
	c.router.NotifyOnResend(request, func() { resendCount++ })
	c.Advance(2 * time.Second)
	require.Zero(t, resendCount)

	c.nodes["b"].leader, c.nodes["c"].leader = "b", "b"
	c.Advance(time.Second)
	requireSuccess(t, read)
	require.Equal(t, 1, resendCount)
}
