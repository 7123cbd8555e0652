package wal

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFilesShrinkWithTheSegmentLimit(t *testing.T) {
	const largeLimit, smallLimit = 4 << 20, 256 << 10
	var limit atomic.Int64
	config := Config{Directory: t.TempDir(), GetSegmentLimit: limit.Load}
	log := openLog(t, config)
	defer func() { require.NoError(t, log.Close()) }()
	record := make([]byte, 64<<10)
	for _, size := range []int64{largeLimit, smallLimit} {
		limit.Store(size)
		for range 5 * size / int64(len(record)) {
			log.Append(record)
			waitForSync(log)
		}
	}
	log.Release(log.End())
	require.Eventually(t, func() bool {
		entries, err := os.ReadDir(config.Directory)
		var totalSize int64
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil {
				totalSize += info.Size()
			}
		}
		return err == nil && totalSize < largeLimit
	}, time.Minute, time.Millisecond)
}
