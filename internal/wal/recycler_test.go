package wal

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// fillSegment makes log start another segment, and returns the record that filled the previous one.
func fillSegment(log *FileLog) memoryRecord {
	data := make([]byte, testSegmentSize)
	data[0] = 1
	record := memoryRecord{log.Append(data), data}
	waitForSync(log)
	waitForSync(log) // The writer starts the segment after the callbacks of the first sync.
	return record
}

func waitForFreeSegment(t *testing.T, log *FileLog) os.FileInfo {
	t.Helper()
	require.Eventually(t, func() bool {
		log.mutex.Lock()
		defer log.mutex.Unlock()
		return len(log.freeSegments) == 1
	}, time.Minute, time.Millisecond)
	info, err := os.Stat(log.getPath(newFreeSegmentName))
	require.NoError(t, err)
	return info
}

func TestSmallLogHasNoFreeSegment(t *testing.T) {
	config := Config{Directory: t.TempDir(), segmentSize: testSegmentSize}
	log := openLog(t, config)
	appendSyncedRecords(log, 3)
	require.NoError(t, log.Close())
	require.NoFileExists(t, filepath.Join(config.Directory, newFreeSegmentName))
}

func TestGrowingLogOverwritesNewFreeSegment(t *testing.T) {
	config := Config{Directory: t.TempDir(), segmentSize: testSegmentSize}
	var records []memoryRecord
	for range 2 { // The second log finds the free segment that the first one left.
		log := openLog(t, config)
		records = append(records, fillSegment(log))
		free := waitForFreeSegment(t, log)
		require.EqualValues(t, testSegmentSize, free.Size())

		records = append(records, fillSegment(log))
		paths := listSegmentPaths(t, config.Directory)
		current, err := os.Stat(paths[len(paths)-1])
		require.NoError(t, err)
		require.True(t, os.SameFile(free, current), "the last segment is not the former free segment")
		waitForFreeSegment(t, log)
		require.Equal(t, records, replayAll(log))
		require.NoError(t, log.Close())
	}
}
