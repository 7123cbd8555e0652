package heaplimit

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitIfFarExceededCollectsOnlyForLargeSizesFarAboveTheLimit(t *testing.T) {
	buffer := make([]byte, 256<<20)
	usage, _ := readUsage()
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	countCollections := func(limit uint64, size int) uint32 {
		debug.SetMemoryLimit(int64(limit))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		WaitIfFarExceeded(size)
		runtime.ReadMemStats(&after)
		return after.NumForcedGC - before.NumForcedGC
	}
	require.Zero(t, countCollections(usage/32*31, MinLargeSize))
	require.Positive(t, countCollections(usage/8*7, MinLargeSize), "the excess has used up the margin of a node")
	require.Positive(t, countCollections(usage, int(usage/8)), "the allocation itself counts")
	require.Zero(t, countCollections(usage/2, MinLargeSize-1))
	require.Positive(t, countCollections(usage/2, MinLargeSize))
	runtime.KeepAlive(buffer)
}
