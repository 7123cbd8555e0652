package partition

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayIsAddedOnceToManyChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent, startedAt := bytes.Repeat([]byte("abc"), 3*chunkSize), time.Now()
		received, err := io.ReadAll(newDelayedReader(t.Context(), bytes.NewReader(sent), time.Second))
		require.NoError(t, err)
		require.Equal(t, sent, received)
		require.Equal(t, time.Second, time.Since(startedAt))
	})
}
