package version5

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/loadcontrol"
	"github.com/primakv/primakv/internal/wire"
)

type testConnection struct {
	latestResponse *wire.Response
	isFull         bool
}

func (c *testConnection) Respond(response *wire.Response) { c.latestResponse = response.CloneVT() }

func (c *testConnection) IsFull() bool { return c.isFull }

func TestResponsesHaveAQueueDelayUntilTheFinalization(t *testing.T) {
	connection := &testConnection{isFull: true}
	clusterMap := &wire.ClusterMap{
		ClusterVersion: clusterversion.Version5, PendingClusterVersion: clusterversion.Version6,
	}
	responder := AdaptResponder(connection, clusterMap)
	require.True(t, responder == AdaptResponder(connection, clusterMap), "a queue keeps one flow")
	require.True(t, loadcontrol.IsFull(responder))

	response := &wire.Response{Pressure: loadcontrol.Pressure(2).Encode()}
	responder.Respond(response)
	require.EqualValues(t, 2*senderTargetDelay.Microseconds(), connection.latestResponse.QueueDelayUs)
	require.Zero(t, response.QueueDelayUs)

	clusterMap.ClusterVersion = clusterversion.Version6
	require.Same(t, connection, AdaptResponder(connection, clusterMap))
}

func TestOnlyTheQueueDelayOfAnOldLeaderBecomesAPressure(t *testing.T) {
	response := &wire.Response{QueueDelayUs: uint32(3 * leaderTargetDelay.Microseconds())}
	AdaptResponse(response)
	require.Equal(t, loadcontrol.Pressure(3).Encode(), response.Pressure)

	response = &wire.Response{QueueDelayUs: 5000, Pressure: 1000}
	AdaptResponse(response)
	require.EqualValues(t, 1000, response.Pressure)
}

func TestLargeForwardedResultWaitsForAFullConnection(t *testing.T) {
	connection := new(testConnection)
	read := &wire.ReadResponse{Values: []*wire.Value{{Value: make([]byte, minLargeResponseSize)}}}
	response := &wire.Response{Id: 7, ProxyEpoch: 1, Body: &wire.Response_Read{Read: read}}
	envelopeResponder{connection}.Respond(response)
	require.NotEmpty(t, connection.latestResponse.GetForwarded())

	connection.isFull = true
	envelopeResponder{connection}.Respond(response)
	require.Equal(t, wire.ErrorCode_BLOCKED, connection.latestResponse.Error.GetCode())
	require.EqualValues(t, 7, connection.latestResponse.Id)
}
