package primakv_test

import (
	"context"
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	internal "github.com/primakv/primakv/internal/client"
)

func TestWaitForDueEntryFollowsAStepOfTheWallClock(t *testing.T) {
	f := newFixture(t)
	prefix := f.makeKey("{a}")
	var offset atomic.Int64
	offset.Store(int64(-time.Hour))
	result := f.startWait(func(ctx context.Context) error {
		_, err := (*internal.Client)(client).WaitForDueEntry(ctx, [][]byte{prefix}, func() int64 { return time.Now().UnixNano() + offset.Load() })
		return err
	})
	offset.Store(0)
	f.write([][]byte{binary.BigEndian.AppendUint64(prefix[:len(prefix):len(prefix)], uint64(time.Now().UnixNano()))}, "job")
	require.NoError(t, <-result)
}
