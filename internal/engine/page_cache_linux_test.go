package engine

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// measureDeviceReads returns the bytes that this process has read from storage devices.
func measureDeviceReads(t *testing.T) int64 {
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return usage.Inblock * 512
}

func TestVerificationReadsACachedTableFromTheDevice(t *testing.T) {
	directory, value := t.TempDir(), make([]byte, 1<<20)
	_, _ = rand.Read(value) // It never fails.

	// A file system in memory has no device, and so this control reads nothing either.
	control, err := os.Create(filepath.Join(directory, "control"))
	require.NoError(t, err)
	defer control.Close()
	_, err = control.Write(value)
	require.NoError(t, err)
	require.NoError(t, control.Sync())
	require.NoError(t, unix.Fadvise(int(control.Fd()), 0, 0, unix.FADV_DONTNEED))
	before := measureDeviceReads(t)
	_, err = control.ReadAt(value, 0)
	require.NoError(t, err)
	expectedBytes := min(measureDeviceReads(t)-before, int64(len(value))) / 2

	engine := openEngine(t, PebbleConfig{Directory: filepath.Join(directory, "engine")})
	batch := engine.Space(1).NewBatch()
	batch.Set([]byte("key"), value)
	batch.Commit()
	engine.Flush()
	before = measureDeviceReads(t)
	<-engine.VerifySpace(1)
	require.GreaterOrEqual(t, measureDeviceReads(t)-before, expectedBytes)
	require.NoError(t, engine.Close())
}
