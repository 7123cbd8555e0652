package e2e

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/test/slowtest"
)

// secondaryOutage is a cluster in which killing nodeIndexes stops the shard of secondary, but not that of primary or the gateway.
type secondaryOutage struct {
	cluster            *localcluster.Cluster
	client             *primakv.Client
	gateway            api.GatewayClient
	nodeIndexes        []int
	primary, secondary string
}

func prepareSecondaryOutage(t *testing.T) secondaryOutage {
	const primary = "primary"
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 5, ShardCount: 20})
	client := openClient(t, cluster.Endpoints())
	nodeIndexes, isAvailable := chooseMajorityOfAShard(t, cluster, primary)
	secondary := primary
	for index := 0; isAvailable(secondary); index++ {
		secondary = fmt.Sprint("secondary", index)
	}
	survivor := 0
	for slices.Contains(nodeIndexes, survivor) {
		survivor++
	}
	gateway := api.NewGatewayClient(http.DefaultClient, "http://"+cluster.Endpoints()[survivor])
	return secondaryOutage{cluster, client, gateway, nodeIndexes, primary, secondary}
}

func (o secondaryOutage) prepareTxn(t *testing.T, suffix string) *primakv.Txn {
	txn, err := o.client.Begin(newContext(t), primakv.WithLockTTL(time.Minute))
	require.NoError(t, err)
	for _, tag := range []string{o.primary, o.secondary} {
		require.NoError(t, txn.Put([]byte("{"+tag+"}"+suffix), nil))
	}
	_, err = txn.Prepare(newContext(t))
	require.NoError(t, err)
	return txn
}

func requireCleanupPending(t require.TestingT, err error) {
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), err)
	require.ErrorContains(t, err, "is aborted, but some of its locks may remain")
}

func TestGatewayAbortDoesNotWaitForAnUnavailableSecondary(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	outage := prepareSecondaryOutage(t)
	prepared, committed := outage.prepareTxn(t, "prepared"), outage.prepareTxn(t, "committed")
	require.NoError(t, committed.Commit(newContext(t)))
	killNodes(t, outage.cluster, outage.nodeIndexes)

	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), coordinator.RequestTimeout/2)
		defer cancel()
		_, err := outage.gateway.Abort(ctx, &api.AbortRequest{Txn: prepared.ID().String()})
		requireCleanupPending(collector, err)
		outcome, err := outage.gateway.GetOutcome(ctx, &api.GetOutcomeRequest{Txn: prepared.ID().String()})
		require.NoError(collector, err)
		require.Equal(collector, api.State_ABORTED, outcome.State)
		_, err = outage.gateway.Abort(ctx, &api.AbortRequest{Txn: committed.ID().String()})
		require.Equal(collector, connect.CodeFailedPrecondition, connect.CodeOf(err), err)
	}, 30*time.Second, 100*time.Millisecond)
}

func TestFirstAbortOfAForwardingGatewayDoesNotWaitForAnUnavailableSecondary(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	outage := prepareSecondaryOutage(t)
	prepared := outage.prepareTxn(t, "prepared")
	// A gateway with a small share of the timestamps forwards its requests.
	for range 20 {
		_, err := outage.gateway.Begin(newContext(t), &api.BeginRequest{})
		require.NoError(t, err)
		for range 30 {
			txn, err := outage.client.Begin(newContext(t))
			require.NoError(t, err)
			require.NoError(t, txn.Rollback(newContext(t)))
		}
	}
	killNodes(t, outage.cluster, outage.nodeIndexes)
	time.Sleep(8 * time.Second) // The other shards elect leaders.

	start := time.Now()
	_, err := outage.gateway.Abort(newContext(t), &api.AbortRequest{Txn: prepared.ID().String()})
	requireCleanupPending(t, err)
	outcome, err := outage.gateway.GetOutcome(newContext(t), &api.GetOutcomeRequest{Txn: prepared.ID().String()})
	require.NoError(t, err)
	require.Equal(t, api.State_ABORTED, outcome.State)
	require.LessOrEqual(t, time.Since(start), coordinator.RequestTimeout/2)
}
