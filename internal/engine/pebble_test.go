package engine

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// captureFailure sets a failure handler that blocks its caller forever.
func captureFailure(config *PebbleConfig) <-chan error {
	failures := make(chan error)
	config.OnFailure = func(err error) {
		failures <- err
		select {}
	}
	return failures
}

func listFiles(t *testing.T, directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	return paths
}

func flipByte(t *testing.T, path string, getOffset func(size int) int) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[getOffset(len(data))] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func createFlushedEngine(t *testing.T) PebbleConfig {
	config := PebbleConfig{Directory: t.TempDir()}
	engine := openEngine(t, config)
	setKey(engine.Space(1), "key")
	engine.Flush()
	require.NoError(t, engine.Close())
	config.MustExist = true
	return config
}

func TestPowerLossKeepsPrefixWithFlushedBatches(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	disk := vfs.NewCrashableMem()
	engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: disk})
	flushedCount := 0
	for number := range 24 {
		// The largest size exceeds half of the 2 MiB memtable, and so bypasses it.
		commitNumberedBatch(engine, number, []int{10, 300 << 10, 1100 << 10}[random.IntN(3)])
		if random.IntN(10) == 0 {
			engine.Flush()
			flushedCount = number + 1
		}
		if random.IntN(3) == 0 {
			image := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
			recovered := openEngine(t, PebbleConfig{Directory: "engine", MustExist: true, fileSystem: image})
			require.GreaterOrEqual(t, countBatches(t, recovered, number+1), flushedCount)
			require.NoError(t, recovered.Close())
		}
	}
	require.NoError(t, engine.Close())
}

func TestCompactionsKeepUpWithFlushes(t *testing.T) {
	engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: vfs.NewMem()})
	for range 60 { // Commit would stall at maxSublevelCount.
		setKey(engine.Space(1), "key")
		engine.Flush()
	}
	require.Eventually(t, func() bool { return engine.db.Metrics().Levels[0].Sublevels < 4 }, time.Minute, time.Millisecond)
	require.NoError(t, engine.Close())
}

func TestOpenReportsDamage(t *testing.T) {
	remove := func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) }
	truncate := func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 10)) }
	damageEnd := func(t *testing.T, path string) { flipByte(t, path, func(size int) int { return size - 5 }) }
	for name, test := range map[string]struct {
		pattern string
		damage  func(*testing.T, string)
	}{
		"missing manifest":        {"MANIFEST-*", remove},
		"truncated manifest":      {"MANIFEST-*", truncate},
		"damaged manifest record": {"MANIFEST-*", damageEnd},
		"missing manifest marker": {"marker.manifest.*", remove},
	} {
		t.Run(name, func(t *testing.T) {
			config := createFlushedEngine(t)
			for _, path := range listFiles(t, config.Directory, test.pattern) {
				test.damage(t, path)
			}
			tables := listFiles(t, config.Directory, "*.sst")
			_, err := OpenPebble(config)
			require.ErrorIs(t, err, ErrCorrupt)
			require.Equal(t, tables, listFiles(t, config.Directory, "*.sst"))
		})
	}
}

func TestOpenDoesNotMistakeRefusalForDamage(t *testing.T) {
	for _, cause := range []error{syscall.ENOSPC, syscall.EMFILE, syscall.EACCES} {
		t.Run(cause.Error(), func(t *testing.T) { failEachOperationOfOpen(t, cause) })
	}
}

// failEachOperationOfOpen requires that no operation that fails with cause results in ErrCorrupt.
func failEachOperationOfOpen(t *testing.T, cause error) {
	// Each iteration fails one later operation, until Open needs no more.
	for failingIndex, isInjected := int64(1), true; isInjected; failingIndex++ {
		disk := vfs.NewMem()
		engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: disk})
		engine.Flush()
		require.NoError(t, engine.Close())
		var operationCount atomic.Int64
		config := PebbleConfig{Directory: "engine", MustExist: true}
		config.fileSystem = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileClose && operationCount.Add(1) == failingIndex {
				return cause
			}
			return nil
		}))
		failures, results := captureFailure(&config), make(chan error, 1)
		go func() {
			engine, err := OpenPebble(config)
			if err == nil {
				err = engine.Close()
			}
			results <- err
		}()
		select {
		case err := <-failures:
			require.NotErrorIs(t, err, ErrCorrupt)
		case err := <-results:
			require.NotErrorIs(t, err, ErrCorrupt)
		}
		isInjected = operationCount.Load() >= failingIndex
	}
}

func TestDiskFailureReachesFailureHandler(t *testing.T) {
	for _, file := range []string{".sst", "MANIFEST", flushCountFileName} {
		for cause, kinds := range map[error][2]errorfs.OpKind{
			syscall.ENOSPC: {errorfs.OpFileWrite, errorfs.OpFileWriteAt},
			syscall.EIO:    {errorfs.OpFileSync, errorfs.OpFileSyncData},
		} {
			t.Run(fmt.Sprint(file, " ", cause), func(t *testing.T) {
				var isFailing atomic.Bool
				config := PebbleConfig{Directory: "engine"}
				config.fileSystem = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if isFailing.Load() && strings.Contains(operation.Path, file) && (operation.Kind == kinds[0] || operation.Kind == kinds[1]) {
						return cause
					}
					return nil
				}))
				failures := captureFailure(&config)
				engine := openEngine(t, config)
				isFailing.Store(true)
				go engine.Flush()
				err := <-failures
				require.ErrorContains(t, err, cause.Error())
				require.NotErrorIs(t, err, ErrCorrupt)
			})
		}
	}
}

func TestFlushSplitsTablesByPrefix(t *testing.T) {
	engine, err := OpenPebble(PebbleConfig{Directory: t.TempDir()})
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	for id := range SpaceID(2) {
		batch := engine.Space(id).NewBatch()
		for _, key := range []string{"a", "a2", "b1", "\xff1", "\xff2"} {
			batch.Set([]byte(key), nil)
		}
		batch.Commit()
	}
	engine.Flush()
	const expectedTableCount = 2 + 2*3 // The flush count, the mirror of NodeSpace, and three first bytes in each space.
	require.EqualValues(t, expectedTableCount, engine.db.Metrics().Total().TablesCount)

	engine.DropSpace(1)
	engine.Flush()
	require.Less(t, engine.db.Metrics().Levels[0].TablesFlushed, uint64(2*expectedTableCount), "a dropped space needs few tables")
}

func TestReserveWaitsUntilOtherBatchesAreCommitted(t *testing.T) {
	engine, err := OpenPebble(PebbleConfig{Directory: t.TempDir()})
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	oversizedByteCount := int(2 * engine.getReservationLimit())
	var uncommittedCount atomic.Int64
	var writers sync.WaitGroup
	for id := range SpaceID(8) {
		writers.Go(func() {
			batch := engine.Space(id).NewBatch()
			batch.Reserve(oversizedByteCount)
			assert.EqualValues(t, 1, uncommittedCount.Add(1))
			batch.Set([]byte("key"), nil)
			time.Sleep(time.Millisecond)
			uncommittedCount.Add(-1)
			batch.Commit()
		})
	}
	writers.Wait()
	require.Len(t, engine.ListSpaces(), 8)
}

// A snapshot transfer holds an iterator when its node stops.
func TestCloseClosesOpenIterators(t *testing.T) {
	engine := openEngine(t, createFlushedEngine(t))
	require.True(t, engine.Space(1).NewIterator(nil, nil).First())
	require.NoError(t, engine.Close())
}
