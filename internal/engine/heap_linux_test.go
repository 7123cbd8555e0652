//go:build cgo && !race

package engine

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func measureResidentBytes(t *testing.T) int {
	debug.FreeOSMemory()
	content, err := os.ReadFile("/proc/self/statm")
	require.NoError(t, err)
	var totalPageCount, residentPageCount int
	_, err = fmt.Sscan(string(content), &totalPageCount, &residentPageCount)
	require.NoError(t, err)
	return residentPageCount * os.Getpagesize()
}

func TestBlockCacheMemoryIsIndependentOfThreadCount(t *testing.T) {
	const memoryLimit, valueSize, threadCount = 32 * mebibyte, 10 << 10, 16
	const keysPerThread = memoryLimit / valueSize
	engine := openEngine(t, PebbleConfig{Directory: t.TempDir(), MemoryLimit: memoryLimit})
	space, value := engine.Space(1), make([]byte, valueSize)
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "%09d", index) }
	for index := range threadCount * keysPerThread {
		batch := space.NewBatch()
		batch.Set(formatKey(index), value)
		batch.Commit()
	}
	engine.Flush()

	before := measureResidentBytes(t)
	for thread := range threadCount {
		done := make(chan struct{})
		go func() {
			runtime.LockOSThread()
			for index := range keysPerThread {
				value, _ = space.Get(formatKey(thread*keysPerThread+index), value[:0])
			}
			close(done)
			<-t.Context().Done() // The next goroutine needs another thread.
		}()
		<-done
	}
	require.Less(t, measureResidentBytes(t)-before, 2*memoryLimit)
	require.NoError(t, engine.Close())
}
