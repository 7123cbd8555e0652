package admin_test

import (
	"context"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterstatus"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/internal/wire"
)

// mapHolder is a node of the cluster "test" without replicas.
type mapHolder struct {
	address    string
	clusterMap atomic.Pointer[wire.ClusterMap]
	mapDelay   time.Duration
	// handleLeaderRequest is nil unless the node leads the metadata group.
	handleLeaderRequest func(*wire.AdminRequest) *wire.AdminResponse
}

func (n *mapHolder) HandleFrame(frame *wire.Frame, responder rpc.Responder) {
	for _, request := range frame.Requests {
		call, clusterMap := rpc.Call{Request: request, Responder: responder}, n.clusterMap.Load()
		switch {
		case request.GetAdmin().GetProbe() != nil:
			probe := &wire.ProbeResponse{Address: n.address, Phase: wire.InitPhase_PHASE_INITIALIZED, ClusterId: "test"}
			call.ReplyAdmin(&wire.AdminResponse{Body: &wire.AdminResponse_Probe{Probe: probe}})
		case request.GetGetClusterMap() != nil:
			time.Sleep(n.mapDelay)
			call.Reply(&wire.Response{Body: &wire.Response_ClusterMap{ClusterMap: clusterMap}})
		case request.GetAdmin().GetGetNodeReport() != nil:
			report := &wire.NodeReport{NodeId: placement.FindAddress(clusterMap, n.address).GetId(), MapVersion: clusterMap.Version}
			call.ReplyAdmin(&wire.AdminResponse{Body: &wire.AdminResponse_NodeReport{NodeReport: report}})
		case n.handleLeaderRequest != nil:
			call.ReplyAdmin(n.handleLeaderRequest(request.GetAdmin()))
		default:
			call.Fail(rpc.Errorf(wire.ErrorCode_NOT_LEADER, "the node leads nothing"))
		}
	}
}

func startMapHolder(t *testing.T, n *mapHolder) *mapHolder {
	server := transport.NewServer(transport.ServerConfig{Handler: n, ClusterID: func() string { return "test" }})
	listener := httptest.NewUnstartedServer(server)
	n.address = listener.Listener.Addr().String()
	listener.Start()
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
	return n
}

// newMap returns a map whose two groups are on the last of nodes.
func newMap(version uint64, nodes ...*mapHolder) *wire.ClusterMap {
	assigned := &wire.Placement{NodeIds: []uint32{uint32(len(nodes))}}
	clusterMap := &wire.ClusterMap{ClusterId: "test", Version: version, Groups: []*wire.Placement{assigned, assigned}}
	for index, n := range nodes {
		clusterMap.Nodes = append(clusterMap.Nodes, &wire.Node{Id: uint32(index + 1), Address: n.address})
	}
	return clusterMap
}

func TestStatusWithoutLeaderUsesTheNewestMapOfAnyEndpoint(t *testing.T) {
	t.Parallel()
	stale, current := startMapHolder(t, new(mapHolder)), startMapHolder(t, &mapHolder{mapDelay: 100 * time.Millisecond})
	stale.clusterMap.Store(newMap(1, stale))
	current.clusterMap.Store(newMap(9, stale, current))
	status, err := dialAddresses(t, stale.address, current.address).GetStatus(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 9, status.MapVersion)
}

func TestStatusWithoutLeaderUsesTheNewestMapOfAnyReportingNode(t *testing.T) {
	t.Parallel()
	stale, older, current := startMapHolder(t, new(mapHolder)), startMapHolder(t, new(mapHolder)), startMapHolder(t, new(mapHolder))
	stale.clusterMap.Store(newMap(1, older, stale))
	older.clusterMap.Store(newMap(5, older, stale, current))
	current.clusterMap.Store(newMap(9, older, stale, current))
	status, err := dialAddresses(t, stale.address).GetStatus(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 9, status.MapVersion)
	require.True(t, status.Nodes[2].Live)
}

// A deposed leader answers the polls with a status from before the node joined.
func TestDrainIgnoresAStatusOlderThanItsRequest(t *testing.T) {
	t.Parallel()
	leader, drained := new(mapHolder), startMapHolder(t, new(mapHolder))
	var isDraining atomic.Bool
	leader.handleLeaderRequest = func(request *wire.AdminRequest) *wire.AdminResponse {
		if request.GetSetNodeState() != nil {
			isDraining.Store(true)
			return &wire.AdminResponse{Body: &wire.AdminResponse_ClusterMap{ClusterMap: newMap(3, leader, drained)}}
		}
		status := clusterstatus.Assemble(newMap(2, leader, drained), nil)
		if isDraining.Load() {
			status = clusterstatus.Assemble(newMap(1, leader), nil)
		}
		status.Metadata.LeaderNodeId, status.Shards[0].LeaderNodeId = 1, 1
		return &wire.AdminResponse{Body: &wire.AdminResponse_ClusterStatus{ClusterStatus: status}}
	}
	startMapHolder(t, leader)
	clusterMap := newMap(1, leader)
	leader.clusterMap.Store(clusterMap)
	drained.clusterMap.Store(clusterMap)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.ErrorIs(t, dialAddresses(t, leader.address).DrainNode(ctx, "2"), context.DeadlineExceeded)
}
