package jobqueue

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	internalclient "github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/test/testcluster"
)

func TestReleaseAfterCloseNeedsNoConfiguredEndpoint(t *testing.T) {
	t.Parallel()
	cluster, err := testcluster.Start(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Close()) })
	worker, err := primakv.Open(t.Context(), primakv.Config{Endpoints: cluster.Endpoints()[:1]})
	require.NoError(t, err)
	call := &claimCall{client: worker, delayedClient: (*internalclient.Client)(worker)}
	_, finishDelay, err := call.delayedClient.DelayClose()
	require.NoError(t, err)
	defer finishDelay()
	call.delayedClient.Close() // As after the timeout of worker.Close.
	stopped := cluster.Servers[0]
	cluster.Servers = cluster.Servers[1:]
	require.NoError(t, stopped.Close())

	require.NoError(t, call.callOpenClient(func(client claimClient) error {
		return client.Update(t.Context(), func(txn *primakv.Txn) error { return txn.Put([]byte("key"), []byte("value")) })
	}))
}
