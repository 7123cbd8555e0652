package primakvtest

import (
	"context"
	"log/slog"
	"testing"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/test/testcluster"
)

// StartCluster starts three nodes with eight shards inside the test process, on free loopback ports
// and in a temporary directory, and returns a client. The end of the test stops all of them.
func StartCluster(t testing.TB) *primakv.Client {
	t.Helper()
	logger := slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelError}))
	cluster, err := testcluster.Start(t.TempDir(), logger)
	if err != nil {
		t.Fatalf("start cluster: %v", err)
	}
	t.Cleanup(func() {
		if err := cluster.Close(); err != nil {
			t.Errorf("stop cluster: %v", err)
		}
	})
	client, err := primakv.Open(context.Background(), primakv.Config{Endpoints: cluster.Endpoints()})
	if err != nil {
		t.Fatalf("open client: %v", err)
	}
	t.Cleanup(func() { _ = client.Close() })
	return client
}
