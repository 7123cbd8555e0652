package volume

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-ballast-below-reserved-blocks.md.
func TestWriteUsesTheBallastBesideAProgramThatKeepsWriting(t *testing.T) {
	v, disk := startFullVolume(t)
	v.mutex.Lock()
	v.ballast.truncate = func(path string, size int64) error {
		disk.SetCapacity(size) // The other program takes each block that is freed.
		return os.Truncate(path, size)
	}
	v.mutex.Unlock()
	v.StopWaiting()
	knownbug.Expect(t, writeFile(v, "log", vfs.WriteCategoryUnspecified, make([]byte, 1<<10)))
}
