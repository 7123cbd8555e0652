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

func TestGatewayAbortDoesNotWaitForAnUnavailableSecondary(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	const primary = "primary"
	cluster, _ := startCluster(t, localcluster.Config{NodeCount: 5, ShardCount: 20})
	client := openClient(t, cluster.Endpoints())
	nodeIndexes, isAvailable := chooseMajorityOfAShard(t, cluster, primary)
	secondary := primary
	for index := 0; isAvailable(secondary); index++ {
		secondary = fmt.Sprint("secondary", index)
	}
	prepareTxn := func(suffix string) *primakv.Txn {
		txn, err := client.Begin(newContext(t), primakv.WithLockTTL(time.Minute))
		require.NoError(t, err)
		for _, tag := range []string{primary, secondary} {
			require.NoError(t, txn.Put([]byte("{"+tag+"}"+suffix), nil))
		}
		_, err = txn.Prepare(newContext(t))
		require.NoError(t, err)
		return txn
	}
	prepared, committed := prepareTxn("prepared"), prepareTxn("committed")
	require.NoError(t, committed.Commit(newContext(t)))
	killNodes(t, cluster, nodeIndexes)

	survivor := 0
	for slices.Contains(nodeIndexes, survivor) {
		survivor++
	}
	gateway := api.NewGatewayClient(http.DefaultClient, "http://"+cluster.Endpoints()[survivor])
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		ctx, cancel := context.WithTimeout(t.Context(), coordinator.RequestTimeout/2)
		defer cancel()
		outcome, err := gateway.Abort(ctx, &api.AbortRequest{Txn: prepared.ID().String()})
		require.NoError(collector, err)
		require.Equal(collector, api.State_ABORTED, outcome.State)
		_, err = gateway.Abort(ctx, &api.AbortRequest{Txn: committed.ID().String()})
		require.Equal(collector, connect.CodeFailedPrecondition, connect.CodeOf(err), err)
	}, 30*time.Second, 100*time.Millisecond)
}
