package gateway_test

import (
	"log/slog"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/test/testcluster"
)

func TestWaitWithoutLeaderIsUnavailable(t *testing.T) {
	t.Parallel()
	cluster, err := testcluster.Start(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	node := api.NewGatewayClient(http.DefaultClient, "http://"+cluster.Endpoints()[0])
	wait := func(timeoutMs uint32) (*api.WaitResponse, error) {
		return node.Wait(t.Context(), &api.WaitRequest{Watches: []*api.Watch{{Prefix: "job/"}}, TimeoutMs: timeoutMs})
	}
	for _, timeoutMs := range []uint32{1, 200} {
		response, err := wait(timeoutMs)
		require.NoError(t, err)
		require.False(t, response.Fired)
	}

	for _, stopped := range cluster.Servers[1:] {
		require.NoError(t, stopped.Close())
	}
	cluster.Servers = cluster.Servers[:1]
	for deadline := time.Now().Add(30 * time.Second); err == nil && time.Now().Before(deadline); { // The node may lead for an election timeout.
		_, err = wait(200)
	}
	requireCode(t, connect.CodeUnavailable, err)
}
