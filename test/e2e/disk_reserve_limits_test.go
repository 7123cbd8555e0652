package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/volume"
	"github.com/primakv/primakv/test/knownbug"
	"github.com/primakv/primakv/test/slowtest"
)

// See journal/bug-checkpoints-spend-the-reserve.md.
func TestLargeLogIsCheckpointedAfterAnotherProgramFillsTheDisk(t *testing.T) {
	slowtest.Require(t)
	const batchCount, valueSize, releaseTimeout = 2800, 10 << 10, 30 * time.Second
	const dataSize = 9 * batchCount * valueSize
	f := startReserveFixture(t, 8<<30)
	for index := range int64(batchCount) {
		require.NoError(t, f.writeBatch(index, makeRandomValue(valueSize)))
	}
	getLogSize := func() float64 { return sumMetric(t, []string{f.address}, "primakv_wal_bytes") }
	waitUntil(t, "the ballast covers the log", func() bool {
		info, err := os.Stat(filepath.Join(f.directory, volume.BallastFileName))
		return err == nil && float64(info.Size()) > getLogSize()+20<<20
	})
	usage, err := f.disk.GetDiskUsage(f.directory)
	require.NoError(t, err)
	f.disk.SetCapacity(int64(usage.UsedBytes))

	var violation error
	deadline := time.Now().Add(releaseTimeout)
	waitUntil(t, "the log is released, or releaseTimeout has passed", func() bool {
		logSize := getLogSize()
		if logSize >= dataSize/2 && time.Now().After(deadline) {
			violation = fmt.Errorf("the log still has %.0f bytes after %v", logSize, releaseTimeout)
		}
		return logSize < dataSize/2 || violation != nil
	})
	knownbug.ExpectRace(t, violation)
}
