package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/server"
	"github.com/primakv/primakv/internal/volume"
	"github.com/primakv/primakv/test/diskfault/smalldisk"
	"github.com/primakv/primakv/test/slowtest"
)

// sharedDisk is a large file system of which other files leave only the capacity of FS.
type sharedDisk struct{ *smalldisk.FS }

func (d sharedDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	usage.TotalBytes = 20 << 30
	return usage, err
}

// reserveFixture is a cluster of one node on a sharedDisk.
type reserveFixture struct {
	t                  *testing.T
	directory, address string
	disk               sharedDisk
	client             *primakv.Client
}

func startReserveFixture(t *testing.T, capacity int64) reserveFixture {
	directory := t.TempDir()
	disk := sharedDisk{smalldisk.New(directory, capacity)}
	node, err := server.Start(server.Config{DataDirectory: directory, Listen: "127.0.0.1:0", FileSystem: disk, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() {
		disk.SetCapacity(20 << 30)
		require.NoError(t, node.Close())
	})
	newCLI(t).withEndpoints(node.Address()).requireSuccess("init", "--nodes=1", "--shards=16")
	return reserveFixture{t, directory, node.Address(), disk, openClient(t, []string{node.Address()})}
}

// writeBatch stores value under nine keys that belong to batchIndex, or deletes them if value is nil.
func (f reserveFixture) writeBatch(batchIndex int64, value []byte) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), hangTimeout)
	defer cancel()
	return f.client.Update(ctx, func(txn *primakv.Txn) (err error) {
		for index := range 9 {
			if key := fmt.Appendf(nil, "%d/%d", batchIndex, index); value == nil {
				err = errors.Join(err, txn.Delete(key))
			} else {
				err = errors.Join(err, txn.Put(key, value))
			}
		}
		return err
	})
}

func (f reserveFixture) requireDeletion(batchCount int64) {
	for index := range batchCount {
		waitUntil(f.t, "a deletion commits", func() bool { return f.writeBatch(index, nil) == nil })
	}
}

func makeRandomValue(size int) []byte {
	value := make([]byte, size)
	_, _ = rand.Read(value) // It never fails.
	return value
}

func TestLogIsCheckpointedAfterAnotherProgramFillsTheDisk(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	const batchCount, valueSize = 60, 100_000
	f := startReserveFixture(t, 8<<30)
	for index := range int64(batchCount) {
		require.NoError(t, f.writeBatch(index, makeRandomValue(valueSize)))
	}
	waitUntil(t, "the ballast covers the log", func() bool {
		info, err := os.Stat(filepath.Join(f.directory, volume.BallastFileName))
		return err == nil && info.Size() > 9*batchCount*valueSize+20<<20
	})
	usage, err := f.disk.GetDiskUsage(f.directory)
	require.NoError(t, err)
	f.disk.SetCapacity(int64(usage.UsedBytes))
	waitUntil(t, "the log is released", func() bool { return sumMetric(t, []string{f.address}, "primakv_wal_bytes") < 20<<20 })
	f.requireDeletion(batchCount)
}

func TestConcurrentLargeWritesStopAtTheReserve(t *testing.T) {
	slowtest.Require(t)
	t.Parallel()
	f := startReserveFixture(t, 200<<20)
	var batchCount atomic.Int64
	var writers errgroup.Group
	for range 32 {
		writers.Go(func() error {
			for {
				switch err := f.writeBatch(batchCount.Add(1)-1, makeRandomValue(1e6)); {
				case errors.Is(err, primakv.ErrDiskFull):
					return nil
				case err != nil && !errors.Is(err, primakv.ErrOverloaded):
					return err
				}
			}
		})
	}
	require.NoError(t, writers.Wait())
	f.requireDeletion(batchCount.Load())
}

func TestStatusNamesADamagedStoreThatFillsTheDisk(t *testing.T) {
	t.Parallel()
	f := startReserveFixture(t, 300<<20)
	path := filepath.Join(f.directory, "damaged-20270101T000000.000000Z", "table")
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, 200<<20))
	cli, status := newCLI(t).withEndpoints(f.address), ""
	waitUntil(t, "the status names the directory", func() bool {
		status = cli.requireSuccess("status")
		return strings.Contains(status, "damaged-*")
	})
	require.Contains(t, status, "200 MiB")
	require.Less(t, sumMetric(t, []string{f.address}, "primakv_disk_reserve_bytes"), float64(100<<20))
}
