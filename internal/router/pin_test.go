package router_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/knownbug"
)

func newPin(isRelease bool) *wire.Request {
	return &wire.Request{Group: keyspace.MetadataGroup, Body: &wire.Request_Pin{Pin: &wire.PinRequest{ClientId: 1, Release: isRelease}}}
}

// sendAndListDestinations passes request to Send and returns the addresses of its copies.
func (c *fakeCluster) sendAndListDestinations(request *wire.Request) []string {
	c.sent = nil
	c.router.Send(request)
	return c.listDestinations(func(sent *wire.Request) bool { return sent.Id == 0 && !sent.Relay })
}

func TestPinRenewalGoesToAllReplicasWhileNoLeaderIsKnown(t *testing.T) {
	c := newCluster()
	require.Equal(t, []string{"a"}, c.sendAndListDestinations(newPin(false)))
	c.elect("b")
	c.nodes["a"].isDown, c.nodes["b"].isUnresponsive = true, true // As if the pings to b were behind an upload.
	c.router.HandleDisconnect("a", errors.New("connection reset"))
	for range 2 {
		require.ElementsMatch(t, []string{"a", "b", "c"}, c.sendAndListDestinations(newPin(false)))
		require.Empty(t, c.sendAndListDestinations(newPin(true)))
		require.Empty(t, c.sendAndListDestinations(newRead()))
		c.Advance(10 * time.Second)
	}
	c.nodes["b"].isUnresponsive = false
	c.Advance(10 * time.Second)
	require.Equal(t, []string{"b"}, c.sendAndListDestinations(newPin(false)))
}

func TestPinRenewalGoesToAllReplicasWhileTheLeaderIsSuspected(t *testing.T) {
	c := newCluster()
	c.elect("b")
	c.nodes["a"].isUnresponsive, c.nodes["b"].isUnresponsive = true, true
	c.call(newPin(false), time.Second)
	c.Advance(10 * time.Second)
	require.ElementsMatch(t, []string{"a", "b", "c"}, c.sendAndListDestinations(newPin(false)))
	require.Equal(t, []string{"a"}, c.sendAndListDestinations(newPin(true)))
}

func TestForwardedPinRenewalIsSentWhileNoLeaderIsKnown(t *testing.T) {
	renewal, err := newPin(false).MarshalVT()
	require.NoError(t, err)
	envelope := &wire.Request{Group: 1, Body: &wire.Request_Forward{Forward: &wire.ForwardRequest{Request: renewal, IsHeartbeat: true}}}
	c := newCluster()
	c.router.HandleDisconnect("a", errors.New("connection reset"))
	var violation error
	if !slices.Contains(c.sendAndListDestinations(envelope), "a") {
		violation = errors.New("the forwarded pin renewal was not sent to node a, which leads group 1")
	}
	knownbug.Expect(t, violation)
}
