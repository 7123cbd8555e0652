package engine

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestCommitsSlowDownBeforeLevelZeroStallsThem(t *testing.T) {
	resumed := make(chan struct{})
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && isCalledByCompaction() {
			<-resumed
		}
		return nil
	}))
	engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: disk})
	defer func() {
		close(resumed)
		require.NoError(t, engine.Close())
	}()
	engine.scheduler.isEnabled.Store(false)
	require.Equal(t, maxSublevelCount-1, flushOverwrites(t, engine, maxSublevelCount-1, 1))
	engine.scheduler.enable()
	require.Eventually(t, func() bool { return engine.db.Metrics().Compact.NumInProgress > 0 }, time.Minute, time.Millisecond)

	batch := engine.Space(1).NewBatch()
	batch.Set([]byte("key"), make([]byte, engine.getMemTableSize()))
	startedAt := time.Now()
	batch.Commit()
	require.Greater(t, time.Since(startedAt), maxCommitDelay/2, "the duration of Commit")
}

func TestCommitDelayIsBoundedAndProportionalToTheBatchSize(t *testing.T) {
	var engine Pebble
	memTableSize := int(engine.getMemTableSize())
	require.Zero(t, engine.getCommitDelay(0, memTableSize))
	require.Zero(t, engine.getCommitDelay(throttledSublevelCount, memTableSize))
	require.Equal(t, maxCommitDelay/8, engine.getCommitDelay(maxSublevelCount, memTableSize/8))
	require.Equal(t, maxCommitDelay, engine.getCommitDelay(10*maxSublevelCount, 10*memTableSize))
}
