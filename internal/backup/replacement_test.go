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

func reserveAddress(t *testing.T) string {
	var ports localcluster.PortReservations
	t.Cleanup(ports.Release)
	addresses, err := ports.Reserve(1)
	require.NoError(t, err)
	return addresses[0]
}

func startSingleNode(t *testing.T, listen, advertise string) *server.Server {
	node, err := server.Start(server.Config{DataDirectory: t.TempDir(), Listen: listen, Advertise: advertise, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	operator := admin.Dial([]string{advertise}, nil)
	defer operator.Close()
	require.NoError(t, operator.Init(t.Context(), 1, 16))
	require.NoError(t, operator.WaitUntilReady(t.Context()))
	return node
}

func TestWaitersFailWhenTheirClusterIsReplaced(t *testing.T) {
	t.Parallel()
	address := reserveAddress(t)
	source, application := startSingleNode(t, address, address), openClient(t, []string{address})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	results := make(chan error, 2)
	go func() {
		_, err := application.Wait(ctx, []coordinator.WatchCondition{coordinator.NewPrefixCondition([]byte("key"), 0)})
		results <- err
	}()
	require.NoError(t, source.Close())
	go func() { results <- writeEntries(ctx, application, newEntries("application")) }()

	startSingleNode(t, address, address)
	for range cap(results) {
		err := <-results
		require.NoError(t, ctx.Err(), "the call returns before its context ends")
		require.ErrorIs(t, err, coordinator.ErrUnavailable)
		require.ErrorContains(t, err, "cluster ID mismatch")
	}
}

func TestCommitInFlightIsUnknownWhenItsClusterIsReplaced(t *testing.T) {
	t.Parallel()
	address := reserveAddress(t)
	source, application := startSingleNode(t, address, address), openClient(t, []string{address})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	txn, err := application.Begin(ctx, coordinator.Options{})
	require.NoError(t, err)
	require.NoError(t, txn.Put([]byte("key"), nil))
	require.NoError(t, txn.Prepare(ctx))
	// After a later timestamp, the commit needs no check by the oracle.
	require.NoError(t, writeEntries(ctx, application, newEntries("later")))
	require.NoError(t, source.Close())
	result := make(chan error)
	go func() { result <- txn.Commit(ctx) }()

	startSingleNode(t, address, address)
	err = <-result
	require.NoError(t, ctx.Err(), "the call returns before its context ends")
	require.ErrorIs(t, err, coordinator.ErrOutcomeUnknown)
	require.ErrorContains(t, err, "cluster ID mismatch")
}
