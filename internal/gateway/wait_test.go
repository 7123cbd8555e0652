package gateway_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"testing"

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
	wait := func(prefix string, timeoutMs uint32) (*api.WaitResponse, error) {
		return node.Wait(t.Context(), &api.WaitRequest{Watches: []*api.Watch{{Prefix: prefix}}, TimeoutMs: timeoutMs})
	}
	for _, timeoutMs := range []uint32{1, 200} {
		response, err := wait("job/", timeoutMs)
		require.NoError(t, err)
		require.False(t, response.Fired)
	}

	for _, stopped := range cluster.Servers[1:] {
		require.NoError(t, stopped.Close())
	}
	cluster.Servers = cluster.Servers[:1]
	// The node still leads the shards of some tags, but cannot confirm that.
	results := make(chan error, 32)
	for tag := range cap(results) {
		go func() {
			_, err := wait(fmt.Sprintf("{%d}", tag), 1)
			results <- err
		}()
	}
	for range cap(results) {
		requireCode(t, connect.CodeUnavailable, <-results)
	}
}

func TestRepeatedWaitFiresWhileItsEntryIsFree(t *testing.T) {
	h := startHarness(t)
	h.write(newPut("{mail}/1", "job"))
	for callIndex := range 3 {
		response, err := h.nodes[0].Wait(t.Context(), &api.WaitRequest{Watches: []*api.Watch{{Prefix: "{mail}/"}}, TimeoutMs: 1})
		require.NoError(t, err)
		require.True(t, response.Fired, "call %d", callIndex)
	}
}
