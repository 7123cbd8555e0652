package wal

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testSegmentSize = 16 << 10

func openLog(t testing.TB, config Config) *FileLog {
	t.Helper()
	log, err := Open(config)
	require.NoError(t, err)
	return log
}

func waitForSync(log Log) {
	done := make(chan struct{})
	log.Sync(func() { close(done) })
	<-done
}

func replayAll(log Log) []memoryRecord {
	records := []memoryRecord{}
	log.Replay(func(position Position, record []byte) {
		records = append(records, memoryRecord{position, bytes.Clone(record)})
	})
	return records
}

func appendRandomRecord(log Log, random *rand.Rand, maxSize int) memoryRecord {
	data := make([]byte, random.IntN(maxSize+1))
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	split := random.IntN(len(data) + 1)
	return memoryRecord{log.Append(data[:split], data[split:]), data}
}

func appendSyncedRecords(log Log, count int) []memoryRecord {
	random := rand.New(rand.NewPCG(1, 1))
	var records []memoryRecord
	for range count {
		records = append(records, appendRandomRecord(log, random, 2000))
		waitForSync(log)
	}
	return records
}

func listSegmentPaths(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*"+segmentSuffix))
	require.NoError(t, err)
	return paths
}

func TestRecordsSurviveReopen(t *testing.T) {
	config := Config{Directory: filepath.Join(t.TempDir(), "a", "b"), segmentSize: testSegmentSize}
	log := openLog(t, config)
	require.Empty(t, replayAll(log))
	records := appendSyncedRecords(log, 60)
	for _, data := range [][]byte{{}, bytes.Repeat([]byte{7}, 16<<20), []byte("unsynced")} {
		records = append(records, memoryRecord{log.Append(data), data})
	}
	require.NoError(t, log.Close())

	config.MustExist = true
	log = openLog(t, config)
	require.Equal(t, records, replayAll(log))
	for _, record := range records {
		require.Equal(t, record.data, log.Read(record.position))
	}
	end := log.End()
	require.Greater(t, end, records[len(records)-1].position)
	require.GreaterOrEqual(t, log.Append([]byte("next")), end)
	require.NoError(t, log.Close())
}

func TestConcurrentWritersReadTheirRecords(t *testing.T) {
	log := openLog(t, Config{Directory: t.TempDir(), segmentSize: testSegmentSize})
	var writers sync.WaitGroup
	for seed := range uint64(4) {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 100 {
				record := appendRandomRecord(log, random, 1000)
				waitForSync(log)
				assert.Equal(t, record.data, log.Read(record.position))
			}
		})
	}
	writers.Wait()
	require.NoError(t, log.Close())
}

func TestSyncCallbacksRunInOrder(t *testing.T) {
	log := openLog(t, Config{Directory: t.TempDir()})
	var order []int
	for index := range 1000 {
		if index%3 == 0 {
			log.Append([]byte("record"))
		}
		log.Sync(func() { order = append(order, index) })
	}
	require.NoError(t, log.Close())
	require.Len(t, order, 1000)
	require.True(t, slices.IsSorted(order))
}

func TestReleaseBoundsSegmentCount(t *testing.T) {
	config := Config{Directory: t.TempDir(), segmentSize: testSegmentSize}
	log := openLog(t, config)
	records := appendSyncedRecords(log, 300)
	require.Greater(t, len(listSegmentPaths(t, config.Directory)), 2*maxFreeSegmentCount)
	last := records[len(records)-1]
	log.Release(last.position)
	require.NoError(t, log.Close())
	require.LessOrEqual(t, len(listSegmentPaths(t, config.Directory)), maxFreeSegmentCount+2)

	log = openLog(t, config)
	replayed := replayAll(log)
	require.Less(t, len(replayed), 40)
	require.Equal(t, records[len(records)-len(replayed):], replayed)
	require.Equal(t, last.data, log.Read(last.position))
	require.Panics(t, func() { log.Read(records[0].position) })
	require.NoError(t, log.Close())
}

func flipByte(t *testing.T, path string, offset int) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[offset] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

// BenchmarkLoneSync measures the latency of one writer that syncs each record.
func BenchmarkLoneSync(b *testing.B) {
	log := openLog(b, Config{Directory: b.TempDir()})
	record := make([]byte, 500)
	for b.Loop() {
		log.Append(record)
		waitForSync(log)
	}
	require.NoError(b, log.Close())
}

// BenchmarkThroughput measures writers that each sync 64 KiB at a time and retain 128 MiB.
func BenchmarkThroughput(b *testing.B) {
	const recordCount, retainedSize = 16, 128 << 20
	log := openLog(b, Config{Directory: b.TempDir()})
	record := make([]byte, 4096)
	b.SetBytes(int64(recordCount * len(record)))
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			for range recordCount {
				log.Append(record)
			}
			waitForSync(log)
			log.Release(max(log.End(), retainedSize) - retainedSize)
		}
	})
	require.NoError(b, log.Close())
}

func TestSyncWithinBatchesStartsAtTheEndOfAny(t *testing.T) {
	log, err := Open(Config{Directory: t.TempDir()})
	require.NoError(t, err)
	synced := make(chan struct{})
	log.BeginBatch()
	log.BeginBatch()
	position := log.Append([]byte("record"))
	log.Sync(func() { close(synced) })
	log.EndBatch()
	<-synced
	require.Equal(t, []byte("record"), log.Read(position))
	log.EndBatch()
	require.NoError(t, log.Close())
}
