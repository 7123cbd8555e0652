package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/volume"
	"github.com/primakv/primakv/test/knownbug"
	"github.com/primakv/primakv/test/slowtest"
)

// A release that kept no reserve has left such a directory. See journal/bug-compactions-need-free-space.md.
func TestDiskThatHoldsOnlyALogAdmitsADeletion(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	const batchCount, valueSize, freeBytes = 30, 100_000, 5 << 20
	f := startReserveFixture(t, 8<<30)
	for index := range int64(batchCount) {
		require.NoError(t, f.writeBatch(index, makeRandomValue(valueSize)))
	}
	ballastPath := filepath.Join(f.directory, volume.BallastFileName)
	f.disk.SetCapacity(0) // The ballast stops growing.
	require.NoError(t, os.Remove(ballastPath))
	usage, err := f.disk.GetDiskUsage(f.directory)
	require.NoError(t, err)
	f.disk.SetCapacity(int64(usage.UsedBytes) + freeBytes)
	waitUntil(t, "the disk is exhausted", func() bool {
		return sumMetric(t, []string{f.address}, "primakv_disk_free_bytes") <= freeBytes
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // Versions expire after 10 s.
	defer cancel()
	knownbug.ExpectRace(t, f.client.Update(ctx, func(txn *primakv.Txn) error { return txn.Delete([]byte("0/0")) }))
}
