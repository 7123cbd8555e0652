package transport_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/internal/wire"
	"github.com/primakv/primakv/test/partition"
)

// connectThroughProxy returns a client that has an open connection to a proxy at address.
func connectThroughProxy(t *testing.T, handler func(*wire.Frame, rpc.Responder)) (_ *partition.Network, _ transport.TestClient, address string) {
	network := partition.NewNetwork()
	t.Cleanup(network.Close)
	address, err := network.AddProxy(transport.StartTestServer(t, handler))
	require.NoError(t, err)
	client := transport.StartTestClient(t)
	client.RequireEcho(t, address)
	return network, client, address
}

func TestConnectionWhoseDataIsDiscardedIsReplaced(t *testing.T) {
	t.Parallel()
	network, client, address := connectThroughProxy(t, transport.EchoKeys)
	network.DiscardOpenConnections(address)
	client.SendRaft(address, &wire.RaftMessage{})
	require.ErrorIs(t, client.WaitForDisconnect(t), rpc.ErrConnectionStalled)
	client.RequireEcho(t, address)
}

func TestDelayedConnectionIsKept(t *testing.T) {
	t.Parallel()
	network, client, address := connectThroughProxy(t, transport.EchoKeys)
	time.AfterFunc(transport.DetectionTime, network.Block([]partition.Link{{To: address}}))
	client.RequireEcho(t, address)
	client.SendRaft(address, &wire.RaftMessage{}) // It gets no response.
	time.Sleep(transport.DetectionTime)
	client.RequireEcho(t, address)
}

func TestConnectionWithABusyHandlerIsKept(t *testing.T) {
	t.Parallel()
	_, client, address := connectThroughProxy(t, func(frame *wire.Frame, responder rpc.Responder) {
		transport.EchoKeys(frame, responder)
		time.Sleep(transport.DetectionTime)
	})
	client.RequireEcho(t, address)
}

func TestConnectionIsSilentUntilDataArrives(t *testing.T) {
	t.Parallel()
	network, client, address := connectThroughProxy(t, transport.EchoKeys)
	require.False(t, client.IsConnectionSilent("unknown:1"))
	unblock := network.Block([]partition.Link{{From: address}})
	require.Eventually(t, func() bool {
		client.SendRaft(address, &wire.RaftMessage{})
		return client.IsConnectionSilent(address)
	}, time.Minute, 10*time.Millisecond)
	unblock()
	require.Eventually(t, func() bool { return !client.IsConnectionSilent(address) }, time.Minute, 10*time.Millisecond)
}
