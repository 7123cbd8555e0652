package client_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/wire"
)

// discardingSender reaches no node.
type discardingSender struct{}

func (discardingSender) SendRequest(string, *wire.Request)  {}
func (discardingSender) SendRaft(string, *wire.RaftMessage) {}

// attachToSilentCluster returns the client of a node whose one shard never answers.
func attachToSilentCluster(t *testing.T) (attached *client.Client, detach func()) {
	loop := eventloop.StartRunner()
	t.Cleanup(loop.Stop)
	nodeRouter, placement := router.New(router.Config{Loop: loop, Sender: discardingSender{}}), &wire.Placement{NodeIds: []uint32{1}}
	loop.Post(func() {
		nodeRouter.SetClusterMap(&wire.ClusterMap{Nodes: []*wire.Node{{Id: 1, Address: "node"}}, Groups: []*wire.Placement{placement, placement}})
	})
	return client.Attach(coordinator.New(coordinator.Config{Loop: loop, Router: nodeRouter, ShardCount: 1}))
}

// The report makes the client read the cluster map, although it has no loop or router of its own.
func TestAttachedClientReportsAnUnavailableShard(t *testing.T) {
	attached, detach := attachToSilentCluster(t)
	defer detach()
	key := []byte("key")
	attached.CheckShards(t.Context(), coordinator.ErrUnavailable, slices.Values([][]byte{key}))
	require.True(t, attached.IsUnavailable(key))
}

func TestDetachWaitsForTheCloseDelays(t *testing.T) {
	attached, detach := attachToSilentCluster(t)
	closing, finishDelay, err := attached.DelayClose()
	require.NoError(t, err)
	results := make(chan error)
	go func() {
		<-closing.Done()
		err := attached.Run(t.Context(), coordinator.Options{}, func(*client.Txn) error { return nil })
		finishDelay()
		results <- err
	}()
	detach()
	require.NoError(t, <-results, "a release must still be able to run")
	require.True(t, attached.IsClosed())
}
