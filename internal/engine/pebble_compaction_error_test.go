package engine

import (
	"fmt"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// openWithReadErrors returns a new engine in which a read of a table fails with EIO if shouldFail returns true.
func openWithReadErrors(t *testing.T, shouldFail func() bool) *Pebble {
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && filepath.Ext(operation.Path) == tableExtension && shouldFail() {
			return syscall.EIO
		}
		return nil
	}))
	return openEngine(t, PebbleConfig{Directory: "engine", fileSystem: disk})
}

// scanWithRetries retries, because a read may share the result of a concurrent opening of a table, which has failed.
func scanWithRetries(t *testing.T, newIterator func(start, end []byte) Iterator) (entries []string) {
	require.Eventually(t, func() bool {
		entries = nil
		iterator := newIterator(nil, nil)
		defer iterator.Close()
		return CatchDamage(func() {
			for ok := iterator.First(); ok; ok = iterator.Next() {
				entries = append(entries, fmt.Sprintf("%s=%s", iterator.Key(), iterator.Value()))
			}
		}) == nil
	}, time.Minute, time.Millisecond)
	return entries
}

// compactWithFailedRead fails the read of compactions with readIndex, and reports whether they made that many reads.
func compactWithFailedRead(t *testing.T, readIndex int64) bool {
	var isHealthy atomic.Bool
	var readCount atomic.Int64
	engine := openWithReadErrors(t, func() bool { // Other readers would fill the block cache.
		return !isHealthy.Load() && (!isCalledByCompaction() || readCount.Add(1) == readIndex+1)
	})
	defer func() { require.NoError(t, engine.Close()) }()
	engine.scheduler.isEnabled.Store(false)
	engine.scheduler.suspendedCount.Store(maxSuspendedCount) // Batches widen their tables, and a failed compaction ends at once.
	setKeys(engine, "key", 3, "old")
	view := engine.NewView(1)
	setKey(engine.Space(1), "key2") // The old value, which is the last entry, must not go to a value block.
	engine.Flush()
	batch := engine.Space(1).NewBatch()
	batch.Delete([]byte("key0"))
	batch.DeleteRange([]byte("key1"), []byte("key2"))
	batch.Commit()
	engine.Flush()

	engine.scheduler.enable()
	if err := engine.db.Compact(t.Context(), encodeKey(1, nil), encodeEnd(1, nil), false); err != nil {
		require.ErrorIs(t, err, syscall.EIO)
	}
	isHealthy.Store(true)
	require.Equal(t, []string{"key2=value"}, scanWithRetries(t, engine.Space(1).NewIterator), "space after failed read %d", readIndex)
	require.Equal(t, []string{"key0=old", "key1=old", "key2=old"}, scanWithRetries(t, view.NewIterator), "view after failed read %d", readIndex)
	return readCount.Load() > readIndex
}

func TestFailedReadOfCompactionChangesNoEntry(t *testing.T) {
	t.Parallel()
	var readIndex int64
	for compactWithFailedRead(t, readIndex) {
		readIndex++
	}
	require.Positive(t, readIndex, "no compaction has read a table")
}

func TestWideningKeepsKeyOfOneByte(t *testing.T) {
	engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: vfs.NewMem()})
	engine.scheduler.suspendedCount.Store(1)
	for _, key := range []string{"k", "key", "long", "l"} {
		setKey(engine.Space(1), key)
	}
	require.Equal(t, []string{"k=value", "key=value", "l=value", "long=value"}, scanWithRetries(t, engine.Space(1).NewIterator))
	require.NoError(t, engine.Close())
}

func TestWritesContinueAfterTransientErrorOfCompaction(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	engine := openWithReadErrors(t, isFailing.Load)
	compactSpace := func() error { return engine.db.Compact(t.Context(), encodeKey(1, nil), encodeEnd(1, nil), false) }
	setKeys(engine, "block", 10, "old")
	require.NoError(t, compactSpace())
	isFailing.Store(true)
	setKeys(engine, "block", 10, "new")
	engine.scheduler.suspendedCount.Add(maxSuspendedCount) // A failed compaction ends at once.
	require.ErrorIs(t, compactSpace(), syscall.EIO)
	isFailing.Store(false)
	engine.scheduler.suspendedCount.Add(-maxSuspendedCount)
	require.Eventually(t, func() bool { return !engine.hasDamage() }, time.Minute, time.Millisecond)

	var isDone atomic.Bool
	go func() {
		for round := range 2 * maxSublevelCount { // Each table overlaps only its predecessor.
			batch := engine.Space(1).NewBatch()
			batch.Delete(fmt.Appendf(nil, "block%03d", round))
			batch.Set(fmt.Appendf(nil, "block%03d", round+1), nil)
			batch.Commit()
			engine.Flush()
		}
		isDone.Store(true)
	}()
	require.Eventually(t, isDone.Load, time.Minute, time.Millisecond, "writes stall")
	require.Eventually(t, func() bool { return engine.db.Metrics().Levels[0].Sublevels <= maxTablesPerKey },
		time.Minute, time.Millisecond, "level 0 has more than %d sublevels", maxTablesPerKey)
	require.NoError(t, engine.Close())
}
