package volume

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/diskspace"
	"github.com/primakv/primakv/test/diskfault/smalldisk"
)

const testCapacity = 256 << 20

func openVolume(t *testing.T, disk vfs.FS, directory string) *Volume {
	v, err := Open(disk, directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(v.Close)
	return v
}

// startFullVolume returns a volume on which another program has left only the ballast.
func startFullVolume(t *testing.T) (*Volume, *smalldisk.FS) {
	t.Parallel()
	directory := t.TempDir()
	disk := smalldisk.New(directory, testCapacity)
	v := openVolume(t, disk, directory)
	v.MarkStarted()
	require.Eventually(t, func() bool { return v.ballast.getSize() == 21<<20 }, time.Minute, time.Millisecond)
	require.EqualValues(t, testCapacity, v.GetSpace().FreeBytes, "the ballast counts as free")
	disk.SetCapacity(v.ballast.getSize())
	require.Eventually(t, func() bool { return diskspace.GetLevel(v.GetSpace()) == diskspace.Critical }, time.Minute, time.Millisecond)
	return v, disk
}

func writeFile(v *Volume, name string, category vfs.DiskWriteCategory, content []byte) error {
	file, err := v.FileSystem().Create(filepath.Join(v.directory, name), category)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err = file.Write(content[:len(content)/2]); err == nil {
		_, err = file.WriteAt(content[len(content)/2:], int64(len(content)/2))
	}
	return err
}

// startBlockedWrite returns once a write of content waits for space.
func startBlockedWrite(t *testing.T, v *Volume, content []byte) <-chan error {
	result := make(chan error, 1)
	go func() { result <- writeFile(v, "log", vfs.WriteCategoryUnspecified, content) }()
	require.Eventually(t, func() bool { return v.GetSpace().FreeBytes == startBallastSize }, time.Minute, time.Millisecond)
	require.Empty(t, result)
	return result
}

func TestPartialWriteUsesTheBallastAndThenWaitsForSpace(t *testing.T) {
	for name, size := range map[string]int{"WriteAt": 30 << 20, "Write": 50 << 20} {
		t.Run(name, func(t *testing.T) {
			v, disk := startFullVolume(t)
			expected := bytes.Repeat([]byte("0123456"), size/7)
			result := startBlockedWrite(t, v, expected)
			disk.SetCapacity(testCapacity)
			require.NoError(t, <-result)
			content, err := os.ReadFile(filepath.Join(v.directory, "log"))
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, content))
			require.Eventually(t, func() bool { return v.ballast.getSize() > 22<<20 }, time.Minute, time.Millisecond, "it grows with the data")
		})
	}
}

func TestStopEndsAWaitAndTheNextStartHasSpace(t *testing.T) {
	v, disk := startFullVolume(t)
	result := startBlockedWrite(t, v, make([]byte, 30<<20))
	v.StopWaiting()
	require.True(t, IsOutOfSpace(<-result))
	restarted := openVolume(t, disk, v.directory)
	require.NoError(t, writeFile(restarted, "manifest", vfs.WriteCategoryUnspecified, make([]byte, 1<<20)))
	require.True(t, IsOutOfSpace(writeFile(restarted, "table", vfs.WriteCategoryUnspecified, make([]byte, 2<<20))))
}

// See journal/bug-stop-fails-a-write-that-has-space.md.
func TestWriteSucceedsIfSpaceIsFreedBeforeAStop(t *testing.T) {
	v, _ := startFullVolume(t)
	require.NoError(t, v.runWithSpace(vfs.WriteCategoryUnspecified, testCapacity, func() error {
		if v.isStopping.Load() {
			return nil
		}
		if v.ballast.getSize() <= startBallastSize {
			v.StopWaiting() // The space is freed during this attempt.
		}
		return syscall.ENOSPC
	}))
}

func TestCompactionFailsInsteadOfWaiting(t *testing.T) {
	v, _ := startFullVolume(t)
	require.NoError(t, writeFile(v, "small", CompactionCategory, make([]byte, 1<<20)))
	var spaceErr *CompactionSpaceError
	require.ErrorAs(t, writeFile(v, "large", CompactionCategory, make([]byte, 18<<20)), &spaceErr)
	require.NoError(t, writeFile(v, "log", vfs.WriteCategoryUnspecified, make([]byte, 1<<20)))
}
