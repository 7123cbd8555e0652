package wal

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAppendDoesNotCopyLargeParts(t *testing.T) {
	config := Config{Directory: t.TempDir()}
	log := openLog(t, config)
	first, second := bytes.Repeat([]byte{1}, 2*MaxCopiedPartSize), bytes.Repeat([]byte{2}, MaxCopiedPartSize+1)
	records := [][][]byte{{first}, {[]byte("small")}, {first, second}, {[]byte("before"), second, []byte("between"), first, []byte("after")}, {second}}
	positions := make([]Position, len(records))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for index, parts := range records {
		positions[index] = log.Append(parts...)
	}
	waitForSync(log)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(MaxCopiedPartSize), "allocated bytes")

	require.NoError(t, log.Close())
	log = openLog(t, config)
	replayed := replayAll(log)
	require.Len(t, replayed, len(records))
	for index, record := range replayed {
		require.Equal(t, positions[index], record.position)
		require.True(t, bytes.Equal(slices.Concat(records[index]...), record.data), "record %d differs", index)
	}
	require.NoError(t, log.Close())
}
