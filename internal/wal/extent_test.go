package wal

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/durable"
)

func truncateContent(content []byte, offset Position) []byte { return content[:offset] }

func eraseContent(content []byte, offset Position) []byte {
	clear(content[offset:])
	return content
}

// loseLastRecord syncs recordCount records, cuts the power, and lets damage remove the last one.
// It returns the configuration of the damaged log, and the remaining records.
func loseLastRecord(t *testing.T, recordCount int, damage func([]byte, Position) []byte) (config Config, records []memoryRecord) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		config = Config{Directory: "log", FileSystem: disk, segmentSize: 2 * paddingSize}
		log := openLog(t, config)
		records = appendSyncedRecords(log, recordCount)
		config.FileSystem = disk.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, log.Close())

		last := log.segments[len(log.segments)-1]
		content, err := durable.ReadFile(config.FileSystem, last.path)
		require.NoError(t, err)
		require.NoError(t, durable.WriteFile(config.FileSystem, last.path, damage(content, records[recordCount-1].position-last.start)))
	})
	return config, records[:recordCount-1]
}

func reportsLostRecords(t *testing.T, config Config) bool {
	log := openLog(t, config)
	require.NoError(t, log.Close())
	return log.HasLostRecords()
}

func TestOpenReportsATruncatedSegment(t *testing.T) {
	for _, recordCount := range []int{1, 5, 400, 600, 1100} { // In a new, an extended and a later segment.
		config, records := loseLastRecord(t, recordCount, truncateContent)
		require.True(t, reportsLostRecords(t, config), "%d records", recordCount)

		log := openLog(t, config)
		require.True(t, log.HasLostRecords(), "the report must outlast a restart")
		require.False(t, log.TakeNewLoss())
		require.Equal(t, records, replayAll(log))
		log.ClearLostRecords()
		require.NoError(t, log.Close())
		require.False(t, reportsLostRecords(t, config))
	}
}

func TestOpenReportsANewLossOnce(t *testing.T) {
	config, _ := loseLastRecord(t, 5, truncateContent)
	log := openLog(t, config)
	require.True(t, log.TakeNewLoss())
	require.False(t, log.TakeNewLoss())
	require.NoError(t, log.Close())
}

// See journal/bug-truncated-log-of-a-confirmed-survivor.md.
func TestOpenReportsAnErasedRecordOfTheLastSecond(t *testing.T) {
	for _, recordCount := range []int{1, 5, 400, 600, 1100} {
		config, _ := loseLastRecord(t, recordCount, eraseContent)
		require.True(t, reportsLostRecords(t, config), "%d records", recordCount)
	}
}

func TestPowerLossDuringAnySyncReportsNoLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var mutex sync.Mutex
	var images []vfs.FS
	random := rand.New(rand.NewPCG(1, 0))
	log := openLog(t, Config{Directory: "log", segmentSize: testSegmentSize, FileSystem: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			mutex.Lock()
			defer mutex.Unlock()
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	}))})
	appendSyncedRecords(log, 50)
	require.NoError(t, log.Close())
	for index, image := range images {
		require.False(t, reportsLostRecords(t, Config{Directory: "log", FileSystem: image}), "sync %d", index)
	}
}

func TestIdleLogStoresTheEndOfItsLossReport(t *testing.T) {
	config, _ := loseLastRecord(t, 5, eraseContent)
	synctest.Test(t, func(t *testing.T) {
		log := openLog(t, config)
		require.True(t, log.HasLostRecords())
		log.ClearLostRecords()
		synctest.Wait()
		config.FileSystem = config.FileSystem.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, log.Close())
	})
	require.False(t, reportsLostRecords(t, config))
}

func TestDamagedExtentReportsALossAndAMissingOneNone(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	log := openLog(t, config)
	appendSyncedRecords(log, 5)
	require.NoError(t, log.Close())
	flipByte(t, log.getPath(extentFileName), 3)
	require.True(t, reportsLostRecords(t, config))
	require.NoError(t, vfs.Default.Remove(log.getPath(extentFileName)))
	require.False(t, reportsLostRecords(t, config))
}

// A release that ignores the extent runs between two that use it.
func TestOutdatedExtentReportsNoLoss(t *testing.T) {
	for _, laterCount := range []int{1, 100} {
		config := Config{Directory: "log", FileSystem: vfs.NewMem(), segmentSize: testSegmentSize}
		log := openLog(t, config)
		appendSyncedRecords(log, 5)
		require.NoError(t, log.Close())
		outdated := log.extent.encode()
		log = openLog(t, config)
		appendSyncedRecords(log, laterCount)
		require.NoError(t, log.Close())
		require.NoError(t, durable.WriteFile(config.FileSystem, log.getPath(extentFileName), outdated))
		require.False(t, reportsLostRecords(t, config))
	}
}

func TestLogSyncsTwicePerGroup(t *testing.T) {
	const groupCount = 100
	for _, checksTruncation := range []bool{false, true} {
		var syncCount atomic.Int64
		log := openLog(t, Config{Directory: "log", FileSystem: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				syncCount.Add(1)
			}
			return nil
		}))})
		if checksTruncation {
			log.EnableTruncationCheck()
		}
		syncCount.Store(0)
		appendSyncedRecords(log, groupCount)
		require.EqualValues(t, 2*groupCount, syncCount.Load())
		require.NoError(t, log.Close())
	}
}
