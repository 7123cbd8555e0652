package wal

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// captureFailure sets a failure handler that ends the calling goroutine.
func captureFailure(config *Config) <-chan error {
	failures := make(chan error, 4)
	config.OnFailure = func(err error) {
		failures <- err
		runtime.Goexit()
	}
	return failures
}

func TestOpenReportsDamage(t *testing.T) {
	const first, middle, last = 0, 1, 2
	getManifestPath := func(segments []string) string { return filepath.Join(filepath.Dir(segments[0]), manifestFileName) }
	remove := func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) }
	for name, damage := range map[string]func(t *testing.T, segments []string){
		"missing first segment":  func(t *testing.T, segments []string) { remove(t, segments[first]) },
		"missing middle segment": func(t *testing.T, segments []string) { remove(t, segments[middle]) },
		"missing last segment":   func(t *testing.T, segments []string) { remove(t, segments[last]) },
		"missing manifest":       func(t *testing.T, segments []string) { remove(t, getManifestPath(segments)) },
		"damaged manifest":       func(t *testing.T, segments []string) { flipByte(t, getManifestPath(segments), 8) },
		"damaged header":         func(t *testing.T, segments []string) { flipByte(t, segments[middle], 9) },
		"damaged payload":        func(t *testing.T, segments []string) { flipByte(t, segments[first], 5000) },
		"damaged last segment":   func(t *testing.T, segments []string) { flipByte(t, segments[last], 100) },
		"truncated first":        func(t *testing.T, segments []string) { require.NoError(t, os.Truncate(segments[first], 100)) },
		"truncated last":         func(t *testing.T, segments []string) { require.NoError(t, os.Truncate(segments[last], 0)) },
	} {
		t.Run(name, func(t *testing.T) {
			config := Config{Directory: t.TempDir(), segmentSize: testSegmentSize}
			log := openLog(t, config)
			appendSyncedRecords(log, 40)
			require.NoError(t, log.Close())
			segments := listSegmentPaths(t, config.Directory)
			require.Len(t, segments, 3)

			damage(t, segments)
			segments = listSegmentPaths(t, config.Directory)
			_, err := Open(config)
			require.ErrorIs(t, err, ErrCorrupt)
			require.Equal(t, segments, listSegmentPaths(t, config.Directory))
		})
	}
}

func TestOpenReportsOldManifest(t *testing.T) {
	config := Config{Directory: t.TempDir(), segmentSize: testSegmentSize}
	path := filepath.Join(config.Directory, manifestFileName)
	log := openLog(t, config)
	oldManifest, err := os.ReadFile(path)
	require.NoError(t, err)
	appendSyncedRecords(log, 40)
	require.NoError(t, log.Close())
	require.NoError(t, os.WriteFile(path, oldManifest, 0o600))
	_, err = Open(config)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestOpenReportsDamageToLastSyncedRecordAfterProcessKill(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	log := openLog(t, config)
	position := log.Append([]byte("acknowledged"))
	waitForSync(log)
	waitForSync(log) // The sync marker is written before this completes.
	image := t.TempDir()
	require.NoError(t, os.CopyFS(image, os.DirFS(config.Directory)))
	require.NoError(t, log.Close())

	flipByte(t, listSegmentPaths(t, image)[0], int(position-firstPosition)+headerSize)
	_, err := Open(Config{Directory: image})
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestOpenRequiresExistingLog(t *testing.T) {
	_, err := Open(Config{Directory: filepath.Join(t.TempDir(), "missing"), MustExist: true})
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestNewerVersionIsNotCorruption(t *testing.T) {
	encoded := manifest{}.encode()[:manifestSize-4]
	encoded[len(manifestMagic)] = formatVersion + 1
	_, err := decodeManifest(binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable)))
	require.ErrorContains(t, err, "format version is 2")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestReadReportsDamage(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	failures := captureFailure(&config)
	log := openLog(t, config)
	position := log.Append([]byte("record"))
	waitForSync(log)
	waitForSync(log)
	flipByte(t, listSegmentPaths(t, config.Directory)[0], headerSize)
	go log.Read(position)
	require.ErrorIs(t, <-failures, ErrCorrupt)
	require.NoError(t, log.Close())
}

func TestDiskFailureIsNeverAcknowledged(t *testing.T) {
	for kind, cause := range map[errorfs.OpKind]error{errorfs.OpFileWriteAt: syscall.ENOSPC, errorfs.OpFileSyncData: syscall.EIO} {
		var isFailing, isAcknowledged atomic.Bool
		config := Config{Directory: "log", FileSystem: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == kind {
				return cause
			}
			return nil
		}))}
		failures := captureFailure(&config)
		log := openLog(t, config)
		isFailing.Store(true)
		log.Append([]byte("record"))
		log.Sync(func() { isAcknowledged.Store(true) })
		err := <-failures
		require.ErrorIs(t, err, cause)
		if kind == errorfs.OpFileSyncData {
			require.ErrorContains(t, err, "sync segment "+formatSegmentName(log.segments[0].start))
		}
		require.NotErrorIs(t, err, ErrCorrupt)
		require.False(t, isAcknowledged.Load())
	}
}
