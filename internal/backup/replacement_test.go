package backup

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/internal/server"
)

func startSingleNode(t *testing.T, address string) *server.Server {
	node, err := server.Start(server.Config{DataDirectory: t.TempDir(), Listen: address, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	operator := admin.Dial([]string{address}, nil)
	defer operator.Close()
	require.NoError(t, operator.Init(t.Context(), 1, 2))
	require.NoError(t, operator.WaitUntilReady(t.Context()))
	return node
}

func TestWaitersFailWhenTheirClusterIsReplaced(t *testing.T) {
	t.Parallel()
	var ports localcluster.PortReservations
	t.Cleanup(ports.Release)
	endpoints, err := ports.Reserve(1)
	require.NoError(t, err)
	source, application := startSingleNode(t, endpoints[0]), openClient(t, endpoints)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	results := make(chan error, 2)
	go func() {
		_, err := application.Wait(ctx, []coordinator.WatchCondition{coordinator.NewPrefixCondition([]byte("key"), 0)})
		results <- err
	}()
	require.NoError(t, source.Close())
	go func() { results <- writeEntries(ctx, application, newEntries("application")) }()

	startSingleNode(t, endpoints[0])
	for range cap(results) {
		err := <-results
		require.NoError(t, ctx.Err(), "the call returns before its context ends")
		require.ErrorIs(t, err, coordinator.ErrUnavailable)
		require.ErrorContains(t, err, "cluster ID mismatch")
	}
}
