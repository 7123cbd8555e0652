package heaplimit

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitForCollectionRemovesTheGarbageAboveTheLimit(t *testing.T) {
	const limit = 64 << 20
	require.False(t, IsExceeded())
	buffer := make([]byte, 2*limit)
	previousLimit := debug.SetMemoryLimit(limit)
	defer debug.SetMemoryLimit(previousLimit)
	WaitForCollection()
	require.True(t, IsExceeded(), "live memory ends the wait too")
	runtime.KeepAlive(buffer)
	WaitForCollection()
	require.False(t, IsExceeded())
}
