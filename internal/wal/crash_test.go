package wal

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// crashImage is a disk after a power loss, with what the log had promised by then.
type crashImage struct {
	disk     *vfs.MemFS
	synced   Position // Records up to and including this position must survive,
	released Position // unless they are below this one.
}

// runUntilCrash writes to the log on disk, and cuts the power before a random file operation.
func runUntilCrash(t *testing.T, disk *vfs.MemFS, random *rand.Rand, records []memoryRecord) (crashImage, []memoryRecord) {
	var synced, released, operationCount atomic.Uint64
	var mutex sync.Mutex
	var image crashImage
	crashIndex := 1 + random.Uint64N(200)
	crashConfig := vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: rand.New(rand.NewPCG(random.Uint64(), 0))}
	if len(records) > 0 {
		synced.Store(uint64(records[len(records)-1].position))
	}
	injector := errorfs.InjectorFunc(func(errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operationCount.Add(1) == crashIndex {
			image.synced = Position(synced.Load())
			image.disk = disk.CrashClone(crashConfig)
			image.released = Position(released.Load())
		}
		return nil
	})
	log := openLog(t, Config{Directory: "log", FileSystem: errorfs.Wrap(disk, injector), segmentSize: 4 * testSegmentSize})
	for operationCount.Load() < crashIndex {
		for range 1 + random.IntN(6) {
			records = append(records, appendRandomRecord(log, random, 5000))
		}
		position := records[len(records)-1].position
		log.Sync(func() { synced.Store(uint64(position)) })
		if random.IntN(3) > 0 {
			waitForSync(log)
		}
		if random.IntN(8) == 0 {
			position := records[random.IntN(len(records))].position
			released.Store(max(released.Load(), uint64(position)))
			log.Release(position)
		}
	}
	require.NoError(t, log.Close())
	return image, records
}

func TestPowerLossKeepsPrefixWithSyncedRecords(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk := vfs.NewCrashableMem()
		var records []memoryRecord
		for range 6 {
			var image crashImage
			image, records = runUntilCrash(t, disk, random, records)
			// The next run starts from the unrecovered image, so that crashes also hit recovery.
			disk = image.disk
			log := openLog(t, Config{Directory: "log", FileSystem: disk.CrashClone(vfs.CrashCloneCfg{})})
			replayed := replayAll(log)
			require.False(t, log.HasLostRecords(), "seed %d", seed)
			require.NoError(t, log.Close())

			first := 0
			if len(replayed) > 0 {
				first = slices.IndexFunc(records, func(record memoryRecord) bool { return record.position == replayed[0].position })
				require.GreaterOrEqual(t, first, 0, "seed %d", seed)
			}
			end := first + len(replayed)
			require.True(t, slices.EqualFunc(records[first:end], replayed, func(a, b memoryRecord) bool {
				return a.position == b.position && string(a.data) == string(b.data)
			}), "seed %d: replay differs from the appended records", seed)
			for index, record := range records {
				if record.position >= image.released && record.position <= image.synced {
					require.True(t, first <= index && index < end, "seed %d: lost position %d", seed, record.position)
				}
			}
			records = replayed
		}
	}
}

// A frame that persisted behind a torn one must not return when a new frame fills the gap exactly.
func TestFrameBehindTornTailIsErased(t *testing.T) {
	config := Config{Directory: "log", FileSystem: vfs.NewMem()}
	log := openLog(t, config)
	require.NoError(t, log.Close())
	writeFrame := func(position Position, data string) {
		header := describePayload([]byte(data))
		header.position = position
		segment, err := log.openSegment(firstPosition)
		require.NoError(t, err)
		_, err = segment.file.WriteAt(log.codec.appendFrame(nil, header, []byte(data)), int64(position-firstPosition))
		require.NoError(t, err)
		require.NoError(t, segment.file.Close())
	}
	writeFrame(firstPosition+headerSize+3, "stale")
	require.NoError(t, openLog(t, config).Close())
	writeFrame(firstPosition, "new")

	reopened := openLog(t, config)
	require.Equal(t, []memoryRecord{{firstPosition, []byte("new")}}, replayAll(reopened))
	require.NoError(t, reopened.Close())
}

func TestMemoryCrashKeepsPrefixWithSyncedRecords(t *testing.T) {
	var completions []func()
	scheduleSync := func(complete func()) { completions = append(completions, complete) }
	log := NewMemory(scheduleSync)
	random := rand.New(rand.NewPCG(1, 0))
	var records []memoryRecord
	var order []int
	for index := range 4 {
		records = append(records, appendRandomRecord(log, random, 20))
		log.Sync(func() { order = append(order, index) })
	}
	completions[1]()
	completions[0]()
	require.Equal(t, []int{0, 1}, order)
	require.Equal(t, records[1].data, log.Read(records[1].position))
	require.Panics(t, func() { log.Read(records[2].position) })

	counts := map[int]bool{}
	for range 50 {
		replayed := replayAll(log.Crash(random, scheduleSync))
		require.Equal(t, records[:len(replayed)], replayed)
		counts[len(replayed)] = true
	}
	require.Equal(t, map[int]bool{2: true, 3: true, 4: true}, counts)

	log.Release(records[1].position)
	require.Panics(t, func() { log.Read(records[0].position) })
	require.Equal(t, records[1:], replayAll(log.Clone(scheduleSync)))
}
