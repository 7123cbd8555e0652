package engine

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestLargeBatchLeavesTheHeapAfterItsCommit(t *testing.T) {
	engine := openEngine(t, PebbleConfig{Directory: t.TempDir()})
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	value := make([]byte, engine.getReservationLimit())
	batch := engine.Space(1).NewBatch()
	batch.Reserve(len(value) + 1<<10)
	batch.Set([]byte("key"), value)
	buffer := weak.Make(&batch.(*pebbleBatch).batch.Repr()[0])
	batch.Commit()
	require.Eventually(t, func() bool { runtime.GC(); return buffer.Value() == nil }, time.Minute, 10*time.Millisecond)
}
