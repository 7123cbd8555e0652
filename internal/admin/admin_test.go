package admin_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/generation"
	"github.com/primakv/primakv/internal/node"
	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/internal/wal"
	"github.com/primakv/primakv/internal/wire"
)

// testNode is a node with real sockets and storage in memory.
type testNode struct {
	address string
	node    atomic.Pointer[node.Node]
	stop    func()
	// connections has each accepted net.Conn as a key.
	connections sync.Map
}

func (n *testNode) ReceiveResponses(address string, responses []*wire.Response) {
	n.node.Load().ReceiveResponses(address, responses)
}

func (n *testNode) ReceiveDisconnect(address string, cause error) {
	n.node.Load().ReceiveDisconnect(address, cause)
}

func startNode(t *testing.T, join ...string) *testNode {
	return startNodeOn(t, engine.NewMemory(), join...)
}

func startNodeOn(t *testing.T, storage engine.Engine, join ...string) *testNode {
	mux := http.NewServeMux()
	listener := httptest.NewUnstartedServer(mux)
	n, loop := &testNode{address: listener.Listener.Addr().String()}, eventloop.StartRunner()
	isStarted := make(chan struct{})
	defer close(isStarted)
	loop.Post(func() { <-isStarted })
	pool := transport.NewPool(transport.PoolConfig{Receiver: n})
	core, err := node.Start(node.Config{
		Address: n.address, Join: join, Loops: []eventloop.Loop{loop}, Log: wal.NewMemory(loop.Post), Engine: storage,
		Sender: pool, MemoryLimit: 64 << 20, VersionMemoryLimit: 48 << 20, ReportInterval: 100 * time.Millisecond,
	})
	require.NoError(t, err)
	n.node.Store(core)
	server := transport.NewServer(transport.ServerConfig{Handler: core, ClusterID: core.ClusterID})
	mux.Handle(transport.Path, server)
	listener.Config.ConnState = func(connection net.Conn, _ http.ConnState) { n.connections.Store(connection, true) }
	listener.Start()
	n.stop = sync.OnceFunc(func() {
		listener.Close()
		server.Close()
		loop.Stop()
		pool.Close()
	})
	t.Cleanup(n.stop)
	return n
}

func dial(t *testing.T, endpoint *testNode) (context.Context, *admin.Client) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	client := admin.Dial([]string{endpoint.address}, nil)
	t.Cleanup(cancel)
	t.Cleanup(client.Close)
	return ctx, client
}

// startCluster initializes 3 nodes through an endpoint that is not the one that the others join.
func startCluster(t *testing.T) (context.Context, *admin.Client, []*testNode) {
	seed := startNode(t)
	nodes := []*testNode{startNode(t, seed.address), startNode(t, seed.address), seed}
	ctx, client := dial(t, nodes[0])
	require.NoError(t, client.Init(ctx, 3, 4))
	require.NoError(t, client.WaitUntilReady(ctx))
	return ctx, client, nodes
}

func TestInitRefusesBadCountsAndTooFewNodes(t *testing.T) {
	t.Parallel()
	ctx, client := dial(t, startNode(t))
	require.ErrorContains(t, client.Init(ctx, 0, 1), "node count 0")
	require.ErrorContains(t, client.Init(ctx, 1, 0), "shard count 0")
	shortContext, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	require.ErrorContains(t, client.Init(shortContext, 2, 1), "found 1 of 2 nodes")
	_, err := client.GetStatus(ctx)
	require.ErrorIs(t, err, admin.ErrNotInitialized)
}

func TestInitOnceAndInspect(t *testing.T) {
	t.Parallel()
	ctx, client, _ := startCluster(t)
	require.ErrorIs(t, client.Init(ctx, 3, 4), admin.ErrAlreadyInitialized)
	shards, err := client.GetChecksums(ctx)
	require.NoError(t, err)
	require.Len(t, shards, 4)
	for _, shard := range shards {
		require.Len(t, shard.Replicas, 3)
		require.NotZero(t, shard.Replicas[2].AppliedIndex)
		require.True(t, shard.IsConsistent())
	}
	recovery, err := client.Recover(ctx, generation.Config{})
	require.NoError(t, err)
	require.False(t, recovery.IsNeeded)
}

func TestStatusWithoutMetadataLeader(t *testing.T) {
	t.Parallel()
	ctx, client, nodes := startCluster(t)
	nodes[1].stop()
	nodes[2].stop()
	for {
		status, err := client.GetStatus(ctx)
		require.NoError(t, err)
		if status.Watermarks == nil && status.Metadata.LeaderNodeId == 0 {
			require.False(t, status.Ready)
			require.Len(t, status.Metadata.Replicas, 1)
			require.Contains(t, status.Problems[0].Description, "no leader")
			require.Contains(t, status.Problems[0].Action, nodes[1].address)
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func TestConfirmedStatusIsNotReadyOnceANodeHasStopped(t *testing.T) {
	ctx, client, nodes := startCluster(t)
	require.NoError(t, client.WaitUntilReady(ctx))
	status, err := client.GetConfirmedStatus(ctx)
	require.NoError(t, err)
	index := slices.IndexFunc(nodes, func(n *testNode) bool { return n.address != status.Metadata.LeaderAddress })
	nodes[index].stop()

	ctx, client = dial(t, nodes[(index+1)%len(nodes)])
	status, err = client.GetConfirmedStatus(ctx)
	require.NoError(t, err)
	require.False(t, status.Ready)
	shortContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	require.ErrorIs(t, client.WaitUntilReady(shortContext), context.DeadlineExceeded)
}

func TestRemoveNodeAfterAddingAnother(t *testing.T) {
	t.Parallel()
	ctx, client, nodes := startCluster(t)
	require.ErrorContains(t, client.DrainNode(ctx, "9"), "no node")
	require.ErrorContains(t, client.DrainNode(ctx, nodes[2].address), "add a node first")
	added := startNode(t, nodes[1].address)
	require.Eventually(t, func() bool { return added.node.Load().ClusterID() != "" }, time.Minute, 10*time.Millisecond)
	require.NoError(t, client.RemoveNode(ctx, nodes[2].address))
	nodes[2].stop()
	require.NoError(t, client.WaitUntilReady(ctx))
	status, err := client.GetStatus(ctx)
	require.NoError(t, err)
	require.Len(t, status.Nodes, 3)

	// The first command may have been interrupted before it printed its result.
	require.NoError(t, client.RemoveNode(ctx, nodes[2].address))
	require.ErrorContains(t, client.DrainNode(ctx, nodes[2].address), "no node")
	require.ErrorContains(t, client.RemoveNode(ctx, "9"), "no node")
}

func TestErrorNamesTheNodeOnce(t *testing.T) {
	t.Parallel()
	uninitialized, stopped := startNode(t), startNode(t)
	stopped.stop()
	unresponsive := httptest.NewUnstartedServer(nil)
	defer unresponsive.Close()
	ctx, client := dial(t, uninitialized)
	for address, cause := range map[string]string{
		uninitialized.address:                 "the node is not initialized",
		stopped.address:                       "connection refused",
		unresponsive.Listener.Addr().String(): "no response within",
	} {
		_, err := client.GetNodeReport(ctx, address)
		require.ErrorIs(t, err, admin.ErrUnavailable)
		require.ErrorContains(t, err, "node "+address+": unavailable: ")
		require.ErrorContains(t, err, cause)
		require.Equal(t, 1, strings.Count(err.Error(), "node "+address), "%v", err)
	}
}
