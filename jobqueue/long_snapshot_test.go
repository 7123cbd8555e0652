package jobqueue_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/server"
	"github.com/primakv/primakv/jobqueue"
)

// maxSnapshotAge replaces the hour for which a transaction keeps its snapshot.
const maxSnapshotAge = 5 * time.Second

func startNodeWithShortSnapshots(t *testing.T) *primakv.Client {
	node, err := server.Start(server.Config{
		DataDirectory: t.TempDir(), Listen: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler), VersionRetention: maxSnapshotAge, MaxPinAge: maxSnapshotAge,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	operator := admin.Dial([]string{node.Address()}, nil)
	defer operator.Close()
	require.NoError(t, operator.Init(t.Context(), 1, 2))
	require.NoError(t, operator.WaitUntilReady(t.Context()))
	client, err := primakv.Open(t.Context(), primakv.Config{Endpoints: []string{node.Address()}})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// runBehindALockedEntry blocks the index scan of run for longer than maxSnapshotAge.
func (f fixture) runBehindALockedEntry(run func(context.Context, *primakv.Client) error) error {
	pairs := f.listPairs()
	entry := pairs[slices.IndexFunc(pairs, func(pair primakv.KeyValue) bool { return strings.HasPrefix(string(pair.Key), f.prefix+"{r") })]
	holder, err := f.client.Begin(f.Context(), primakv.WithLockTTL(time.Minute))
	require.NoError(f, err)
	require.NoError(f, holder.Delete(entry.Key))
	_, err = holder.Prepare(f.Context())
	require.NoError(f, err)

	result := make(chan error, 1)
	go func() { result <- run(f.Context(), f.client) }()
	select {
	case err := <-result:
		return errors.Join(errors.New("the call has ended before the lock"), err)
	case <-time.After(2 * maxSnapshotAge):
	}
	require.NoError(f, holder.Rollback(f.Context()))
	return <-result
}

func TestMigrateAndRepairOutlastTheSnapshotOfATransaction(t *testing.T) {
	for _, name := range []string{"Migrate", "Repair"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fixture{T: t, client: startNodeWithShortSnapshots(t)}.openQueue(jobqueue.Config{Prefix: "mail/"})
			f.restoreRelease("e702103")
			run := f.queue.Migrate
			if name == "Repair" {
				require.NoError(t, run(t.Context(), f.client))
				run = f.queue.Repair
			}
			require.NoError(t, f.runBehindALockedEntry(run))
			f.requireMigrated()
		})
	}
}
