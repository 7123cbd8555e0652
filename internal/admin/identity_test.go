package admin_test

import (
	"context"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/internal/wire"
)

// fakeNode answers each request with the result of respond.
type fakeNode struct {
	respond func(*wire.Request) *wire.Response
}

func (n *fakeNode) HandleFrame(frame *wire.Frame, responder rpc.Responder) {
	for _, request := range frame.Requests {
		rpc.Call{Request: request, Responder: responder}.Reply(n.respond(request))
	}
}

// startFakeNode returns the address of a node that answers a probe with probe, a request for its map with the result
// of getMap, and others with success.
func startFakeNode(t *testing.T, probe *wire.ProbeResponse, getMap func() *wire.ClusterMap) string {
	n := &fakeNode{respond: func(request *wire.Request) *wire.Response {
		switch {
		case request.GetAdmin().GetProbe() != nil:
			return &wire.Response{Body: &wire.Response_Admin{Admin: &wire.AdminResponse{Body: &wire.AdminResponse_Probe{Probe: probe}}}}
		case request.GetGetClusterMap() != nil:
			return &wire.Response{Body: &wire.Response_ClusterMap{ClusterMap: getMap()}}
		case request.GetAdmin().GetActivateCluster() != nil:
			return new(wire.Response)
		}
		return &wire.Response{Error: rpc.Errorf(wire.ErrorCode_NOT_LEADER, "the node leads nothing")}
	}}
	server := transport.NewServer(transport.ServerConfig{Handler: n, ClusterID: func() string { return probe.ClusterId }})
	listener := httptest.NewUnstartedServer(server)
	probe.Address = listener.Listener.Addr().String()
	listener.Start()
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	return probe.Address
}

func dialAddresses(t *testing.T, addresses ...string) *admin.Client {
	client := admin.Dial(addresses, nil)
	t.Cleanup(client.Close)
	return client
}

// The endpoint's map names, for its metadata group, addresses that another cluster has reused.
func TestCommandsStayInTheClusterOfTheirEndpoint(t *testing.T) {
	t.Parallel()
	ctx, _, nodes := startCluster(t)
	clusterMap := placement.CreateMap("own", []*wire.Node{{Address: nodes[0].address}, {Address: nodes[1].address}, {Address: nodes[2].address}}, 1)
	endpoint := startFakeNode(t, &wire.ProbeResponse{Phase: wire.InitPhase_PHASE_INITIALIZED, ClusterId: "own"}, func() *wire.ClusterMap { return clusterMap })
	status, err := dialAddresses(t, endpoint).GetStatus(ctx)
	require.NoError(t, err)
	require.Equal(t, "own", status.ClusterId)
	for _, node := range status.Nodes {
		require.False(t, node.Live)
	}
}

func TestEndpointsOfTwoClustersAreRefused(t *testing.T) {
	t.Parallel()
	ctx, _, first := startCluster(t)
	_, _, second := startCluster(t)
	require.ErrorContains(t, dialAddresses(t, first[0].address, second[0].address).RemoveNode(ctx, "1"), "the endpoints belong to different clusters")
}

func TestInitWaitsForEachEndpointAndJoinPeer(t *testing.T) {
	t.Parallel()
	stopped := startNode(t)
	stopped.stop()
	for _, endpoints := range [][]string{{startNode(t).address, stopped.address}, {startNode(t, stopped.address).address}} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		err := dialAddresses(t, endpoints...).Init(ctx, 1, 1)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	}
}

func TestInitCompletesOnlyAnInterruptedInitOfTheSameSize(t *testing.T) {
	t.Parallel()
	member := startFakeNode(t, &wire.ProbeResponse{Phase: wire.InitPhase_PHASE_INITIALIZED, ClusterId: "test"}, nil)
	joining := startFakeNode(t, &wire.ProbeResponse{Phase: wire.InitPhase_PHASE_BOOTSTRAPPING, ClusterId: "test"}, nil)
	prepared := startFakeNode(t, &wire.ProbeResponse{Phase: wire.InitPhase_PHASE_PREPARED, ClusterId: "test", NodeCount: 3, ShardCount: 4}, nil)
	require.ErrorIs(t, dialAddresses(t, joining, member).Init(t.Context(), 3, 4), admin.ErrAlreadyInitialized)
	require.ErrorIs(t, dialAddresses(t, prepared, member).Init(t.Context(), 3, 16), admin.ErrAlreadyInitialized)
	require.NoError(t, dialAddresses(t, prepared, member).Init(t.Context(), 3, 4))
}

func TestConcurrentInitsCreateOneWorkingCluster(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{2, 3, 3, 4, 4, 4} {
		t.Run(strconv.Itoa(nodeCount), func(t *testing.T) {
			t.Parallel()
			runConcurrentInits(t, nodeCount)
		})
	}
}

// runConcurrentInits starts 4 nodes, and runs an init of nodeCount nodes through each.
func runConcurrentInits(t *testing.T, nodeCount int) {
	seed := startNode(t)
	nodes := []*testNode{seed, startNode(t, seed.address), startNode(t, seed.address), startNode(t, seed.address)}
	errs := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, endpoint := range nodes {
		ctx, client := dial(t, endpoint)
		group.Go(func() { errs[index] = client.Init(ctx, nodeCount, 2) })
	}
	group.Wait()
	require.Contains(t, errs, nil)
	for index, endpoint := range nodes {
		if errs[index] != nil {
			require.ErrorIs(t, errs[index], admin.ErrAlreadyInitialized)
		}
		ctx, client := dial(t, endpoint)
		require.NoError(t, client.WaitUntilReady(ctx))
	}
	for _, endpoint := range nodes {
		require.Equal(t, seed.node.Load().ClusterID(), endpoint.node.Load().ClusterID())
	}
}
