package engine

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// forEachFlushCountDamage calls test with a closed engine that has flushed once, and whose flush count file is unusable.
func forEachFlushCountDamage(t *testing.T, test func(*testing.T, PebbleConfig)) {
	for _, damage := range []string{"missing", "empty", "flipped byte", "EIO"} {
		t.Run(damage, func(t *testing.T) {
			config := createFlushedEngine(t)
			switch path := filepath.Join(config.Directory, flushCountFileName); damage {
			case "missing":
				require.NoError(t, os.Remove(path))
			case "empty":
				require.NoError(t, os.Truncate(path, 0))
			case "flipped byte":
				flipByte(t, path, func(size int) int { return size - 5 })
			case "EIO":
				config.fileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileRead && operation.Path == path {
						return syscall.EIO
					}
					return nil
				}))
			}
			test(t, config)
		})
	}
}

func TestDamagedFlushCountFileIsRewritten(t *testing.T) {
	forEachFlushCountDamage(t, func(t *testing.T, config PebbleConfig) {
		engine := openEngine(t, config)
		storedCount, err := getStoredFlushCount(engine.db)
		require.NoError(t, err)
		require.EqualValues(t, 1, storedCount)
		require.NoError(t, engine.Close())
		encoded, err := os.ReadFile(filepath.Join(config.Directory, flushCountFileName))
		require.NoError(t, err)
		require.Equal(t, encodeFlushCount(1), encoded)
	})
}

func TestDamagedFlushCountFileHidesNoDamagedManifest(t *testing.T) {
	forEachFlushCountDamage(t, func(t *testing.T, config PebbleConfig) {
		tables := listFiles(t, config.Directory, "*.sst")
		path := listFiles(t, config.Directory, "MANIFEST-*")[0]
		manifest, err := os.ReadFile(path)
		require.NoError(t, err)
		expectedErr := ErrCorrupt
		if config.fileSystem != nil {
			expectedErr = syscall.EIO // It may be transient.
		}
		for size := range manifest {
			require.NoError(t, os.WriteFile(path, manifest[:size], 0o600))
			_, err = OpenPebble(config)
			require.ErrorIs(t, err, expectedErr, "manifest of %d bytes", size)
		}
		require.NoError(t, os.WriteFile(path, manifest, 0o600))
		require.NoError(t, os.Remove(listFiles(t, config.Directory, "marker."+manifestEndMarker+".*")[0]))
		_, err = OpenPebble(config)
		require.ErrorIs(t, err, expectedErr)
		require.ErrorContains(t, err, flushCountFileName)
		require.Equal(t, tables, listFiles(t, config.Directory, "*.sst"))
	})
}
