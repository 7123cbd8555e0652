package engine

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// See journal/bug-metrics-wait-for-the-manifest.md.
func TestGetMetricsReturnsDuringABlockedManifestWrite(t *testing.T) {
	var isArmed, isBlocked atomic.Bool
	resume := make(chan struct{})
	engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isArmed.Load() && operation.Kind == errorfs.OpFileWrite && isManifest(operation.Path) {
			isBlocked.Store(true)
			<-resume
		}
		return nil
	}))})
	setKey(engine.Space(1), "key")
	hasMetrics := func() bool { return engine.GetMetrics().MemtableBytes > 0 }
	require.Eventually(t, hasMetrics, time.Minute, time.Millisecond)

	isArmed.Store(true)
	var flush sync.WaitGroup
	flush.Go(engine.Flush)
	assert.Eventually(t, isBlocked.Load, time.Minute, time.Millisecond)
	for range 2 {
		assert.Eventually(t, hasMetrics, 20*time.Second, time.Millisecond, "expected the previous values")
	}
	close(resume)
	flush.Wait()
	require.Eventually(t, func() bool { return engine.GetMetrics().ReadAmplification > 0 }, time.Minute, time.Millisecond, "expected the flushed table")
	require.NoError(t, engine.Close())
}
