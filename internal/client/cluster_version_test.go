package client_test

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/caller"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/placement"
	"github.com/primakv/primakv/internal/server"
	"github.com/primakv/primakv/internal/wire"
)

// startVersion5Cluster returns the endpoints of a new cluster with one node and one shard.
func startVersion5Cluster(t *testing.T) []string {
	node, err := server.Start(server.Config{DataDirectory: t.TempDir(), Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	clusterMap := placement.CreateMap("test", []*wire.Node{{Address: node.Address()}}, 1)
	clusterMap.ClusterVersion = clusterversion.Version5
	initializer := caller.Dial(nil, nil)
	defer initializer.Close()
	for _, step := range []*wire.AdminRequest{
		{Body: &wire.AdminRequest_PrepareCluster{PrepareCluster: &wire.PrepareClusterRequest{ClusterMap: clusterMap}}},
		{Body: &wire.AdminRequest_ActivateCluster{ActivateCluster: &wire.ActivateClusterRequest{ClusterId: "test"}}},
	} {
		response, err := initializer.CallNode(t.Context(), node.Address(), &wire.Request{Body: &wire.Request_Admin{Admin: step}}, time.Minute)
		require.NoError(t, err)
		require.Nil(t, response.Error)
	}
	return []string{node.Address()}
}

func TestFeaturesOfVersion6AreRefusedUntilTheFinalization(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	endpoints, prefix := startVersion5Cluster(t), []byte("prefix/{a")
	opened, err := primakv.Open(ctx, primakv.Config{Endpoints: endpoints})
	require.NoError(t, err)
	defer opened.Close()
	cluster := (*client.Client)(opened)
	require.NoError(t, opened.Update(ctx, func(txn *primakv.Txn) error { return txn.Put(prefix, []byte("value")) }))
	deleteRange := func() (int64, error) {
		return opened.DeleteRange(ctx, prefix, primakv.PrefixEnd(prefix), primakv.DeleteRangeOptions{})
	}
	scanRotation := func() error {
		return cluster.Run(ctx, coordinator.Options{}, func(txn *client.Txn) error {
			_, _, err := txn.ScanRotation(ctx, 1, prefix, time.Now(), 1)
			return err
		})
	}

	_, err = deleteRange()
	require.ErrorIs(t, err, primakv.ErrUpgradeNotFinalized)
	require.ErrorContains(t, err, "needs cluster version 6, but the cluster has version 5")
	require.ErrorIs(t, scanRotation(), primakv.ErrUpgradeNotFinalized)
	condition := coordinator.NewPrefixCondition(prefix, 1)
	condition.RotationShard, condition.RotationShardCount = 1, 1
	_, err = cluster.Wait(ctx, []coordinator.WatchCondition{condition})
	require.ErrorIs(t, err, primakv.ErrUpgradeNotFinalized)

	operator := admin.Dial(endpoints, nil)
	defer operator.Close()
	require.NoError(t, operator.WaitUntilReady(ctx))
	_, err = operator.FinalizeUpgrade(ctx)
	require.NoError(t, err)
	deletedCount, err := deleteRange()
	require.NoError(t, err)
	require.EqualValues(t, 1, deletedCount)
	require.NoError(t, scanRotation())
}
