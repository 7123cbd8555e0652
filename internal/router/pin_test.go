package router_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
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

func newEnvelope(t *testing.T, request *wire.Request, isHeartbeat bool) *wire.Request {
	encoded, err := request.MarshalVT()
	require.NoError(t, err)
	return &wire.Request{Group: 1, Body: &wire.Request_Forward{Forward: &wire.ForwardRequest{Request: encoded, IsHeartbeat: isHeartbeat}}}
}

func TestForwardedPinRenewalIsSentWhileNoLeaderIsKnown(t *testing.T) {
	c := newCluster()
	require.Equal(t, []string{"a"}, c.sendAndListDestinations(newEnvelope(t, newPin(false), true)))
	c.router.HandleDisconnect("a", errors.New("connection reset"))
	require.ElementsMatch(t, []string{"a", "b", "c"}, c.sendAndListDestinations(newEnvelope(t, newPin(false), true)))

	heartbeat := &wire.Request{Group: 1, Body: &wire.Request_Heartbeat{Heartbeat: new(wire.HeartbeatRequest)}}
	require.Empty(t, c.sendAndListDestinations(newEnvelope(t, heartbeat, true)))
	require.Empty(t, c.sendAndListDestinations(newEnvelope(t, newPin(true), false)))
}
