package bufferbudget

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startUpload reserves size bytes for an upload of 10 s, and returns the channel of its result.
func startUpload(t *testing.T, budget *Budget, size int64, bytesPerSecond int) <-chan error {
	source, sink := io.Pipe()
	reservation, result := budget.NewReservation(func() { source.Close() }), make(chan error, 1)
	require.NoError(t, reservation.Grow(t.Context(), size))
	go func() {
		_, err := io.Copy(io.Discard, reservation.WatchReader(source))
		reservation.Release()
		result <- err
	}()
	go func() {
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			_, _ = sink.Write(make([]byte, bytesPerSecond/10))
		}
		sink.Close()
	}()
	t.Cleanup(func() { time.Sleep(time.Minute) })
	return result
}

func TestOnlyAStalledUploadIsAbortedAndOnlyForAWaiter(t *testing.T) {
	for name, test := range map[string]struct {
		bytesPerSecond int
		otherSize      int64
		expectedWait   time.Duration
		expectedErr    error
	}{
		"stalled, with a waiter":     {1000, 50, stallTimeout + sweepInterval, io.ErrClosedPipe},
		"stalled, with enough space": {1000, 25, 0, nil},
		"slow, with a waiter":        {100 << 10, 50, 10 * time.Second, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			budget, start := New(100), time.Now()
			result := startUpload(t, budget, 50, test.bytesPerSecond)
			other := budget.NewReservation(func() { t.Error("a reservation without a transfer was aborted") })
			require.NoError(t, other.Grow(t.Context(), test.otherSize), name)
			require.Equal(t, test.expectedWait, time.Since(start), name)
			require.ErrorIs(t, <-result, test.expectedErr, name)
			other.Release()
			require.EqualValues(t, 100, budget.freeSize, name)
		})
	}
}

func TestStalledDownloadIsCountedAndAborted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New(100)
		_, sink := io.Pipe()
		download, other := budget.NewReservation(func() { sink.Close() }), budget.NewReservation(nil)
		go func() {
			_, _ = download.Write(sink, make([]byte, 200))
			download.Release()
		}()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), stallTimeout/2)
		defer cancel()
		require.ErrorIs(t, other.Grow(ctx, 1), context.DeadlineExceeded)
		require.NoError(t, other.Grow(t.Context(), 1))
		require.EqualValues(t, 99, budget.freeSize)
	})
}
