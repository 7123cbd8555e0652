package server

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/internal/wire"
)

// loopbackResolver resolves every name to 127.0.0.1.
type loopbackResolver struct{}

func (loopbackResolver) LookupHost(context.Context, string) ([]string, error) {
	return []string{"127.0.0.1"}, nil
}

// requestResults receives nil for each response, and the cause of each disconnect.
type requestResults chan error

func (r requestResults) ReceiveResponses(_ string, responses []*wire.Response) {
	for range responses { // An acknowledgement has none.
		r <- nil
	}
}

func (r requestResults) ReceiveDisconnect(_ string, cause error) { r <- cause }

// The name of node 2 resolves to the socket of node 1, as after a reuse of IP addresses.
func TestConnectionToAnotherNodeThanTheDialedOneIsClosed(t *testing.T) {
	server := startServer(t, newConfig(t))
	_, port, err := net.SplitHostPort(server.Address())
	require.NoError(t, err)
	otherNode, alias := net.JoinHostPort("node2.test", port), net.JoinHostPort("alias.test", port)
	newCaller := func(clusterID string) func(string, *wire.AdminRequest) error {
		results := make(requestResults, 1)
		pool := transport.NewPool(transport.PoolConfig{Receiver: results, Resolver: loopbackResolver{}, ClusterID: func() string { return clusterID }})
		t.Cleanup(pool.Close)
		return func(address string, request *wire.AdminRequest) error {
			pool.SendRequest(address, &wire.Request{Id: 1, Body: &wire.Request_Admin{Admin: request}})
			select {
			case err := <-results:
				return err
			case <-time.After(testTimeout):
				panic("no response from " + address)
			}
		}
	}
	call, probe := newCaller(""), &wire.AdminRequest{Body: &wire.AdminRequest_Probe{Probe: new(wire.ProbeRequest)}}
	require.NoError(t, call(otherNode, probe))
	require.ErrorContains(t, newCaller("test")(otherNode, probe), "leads to another node")

	clusterMap := &wire.ClusterMap{
		ClusterId: "test", Version: 1, ReplicationFactor: 3, Nodes: []*wire.Node{{Id: 1, Address: server.Address()}, {Id: 2, Address: otherNode}},
		Groups: []*wire.Placement{{NodeIds: []uint32{1, 2}}, {NodeIds: []uint32{1, 2}}},
	}
	require.NoError(t, call(alias, &wire.AdminRequest{Body: &wire.AdminRequest_PrepareCluster{PrepareCluster: &wire.PrepareClusterRequest{ClusterMap: clusterMap}}}))
	require.NoError(t, call(alias, &wire.AdminRequest{Body: &wire.AdminRequest_ActivateCluster{ActivateCluster: &wire.ActivateClusterRequest{ClusterId: "test"}}}))
	require.Error(t, call(otherNode, probe), "the open connection")
	require.ErrorContains(t, call(otherNode, probe), "address "+otherNode+" leads to another node, which advertises "+server.Address())
	require.NoError(t, call(alias, probe))
}
