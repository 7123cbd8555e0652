package admin_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/internal/wire"
)

// startDistantNode returns a node whose handshake takes three round trips of 750 ms.
func startDistantNode(t *testing.T) *mapHolder {
	n := new(mapHolder)
	server := transport.NewServer(transport.ServerConfig{Handler: n, ClusterID: func() string { return "test" }})
	listener := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(2250 * time.Millisecond)
		server.ServeHTTP(writer, request)
	}))
	n.address = listener.Listener.Addr().String()
	listener.Start()
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	return n
}

func TestStatusSaysWhyNodeDoesNotAnswer(t *testing.T) {
	t.Parallel()
	refuser := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "the reason of the refusal", http.StatusForbidden)
	}))
	t.Cleanup(refuser.Close)
	leader := new(mapHolder)
	leader.handleLeaderRequest = func(*wire.AdminRequest) *wire.AdminResponse {
		return &wire.AdminResponse{Body: &wire.AdminResponse_ClusterStatus{ClusterStatus: clusterstatus.Assemble(leader.clusterMap.Load(), nil)}}
	}
	leader.clusterMap.Store(newMap(1, &mapHolder{address: refuser.Listener.Addr().String()}, startMapHolder(t, leader)))
	client := admin.Dial([]string{leader.address}, nil)
	t.Cleanup(client.Close)
	status, err := client.GetDetailedStatus(t.Context())
	require.NoError(t, err)
	require.Regexp(t, "is not reporting .*the reason of the refusal", status.Problems)
}

func TestStatusReachesDistantNodes(t *testing.T) {
	t.Parallel()
	follower, leader := startDistantNode(t), startDistantNode(t)
	clusterMap := newMap(1, follower, leader)
	leader.handleLeaderRequest = func(*wire.AdminRequest) *wire.AdminResponse {
		return &wire.AdminResponse{Body: &wire.AdminResponse_ClusterStatus{ClusterStatus: clusterstatus.Assemble(clusterMap, nil)}}
	}
	follower.clusterMap.Store(clusterMap)
	leader.clusterMap.Store(clusterMap)
	client := admin.Dial([]string{leader.address}, nil)
	t.Cleanup(client.Close)
	status, err := client.GetDetailedStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Nodes, 2)
	for _, node := range status.Nodes {
		require.True(t, node.Live, node.Address)
	}
}
