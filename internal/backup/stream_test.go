package backup

import (
	"bytes"
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
)

func encodeEntries(t *testing.T, entries map[string]string) []byte {
	blocks := []block{{}} // As if the first shard were empty.
	for key, value := range entries {
		blocks = append(blocks, newBlock(key, value))
	}
	content, _ := encodeBlocks(t, blocks...)
	return content
}

func restoreStream(ctx context.Context, cluster *client.Client, content []byte, options Options) error {
	file, err := OpenStream(bytes.NewReader(content))
	if err != nil {
		return err
	}
	return file.Restore(ctx, cluster, options)
}

// Both backups have the same snapshot timestamp, and mostly the same time.
func TestInterruptedStreamRestoreAcceptsOnlyItsRerun(t *testing.T) {
	for _, source := range []string{"stream", "file"} {
		t.Run(source, func(t *testing.T) {
			cluster, options := startCluster(t), newOptions(func() {})
			content, other := encodeEntries(t, newEntries("value")), encodeEntries(t, newEntries("other"))
			ctx, cancel := context.WithCancel(t.Context())
			require.ErrorIs(t, restoreStream(ctx, cluster, content, newOptions(cancel)), ErrIncomplete)

			require.ErrorIs(t, restoreStream(t.Context(), cluster, other, options), ErrNotEmpty)
			require.ErrorIs(t, openContent(t, other).Restore(t.Context(), cluster, options), ErrNotEmpty)
			if source == "file" {
				require.NoError(t, openContent(t, content).Restore(t.Context(), cluster, options))
			} else {
				require.NoError(t, restoreStream(t.Context(), cluster, content, options))
			}
			require.ErrorIs(t, restoreStream(t.Context(), cluster, content, options), ErrNotEmpty)
			require.Equal(t, newEntries("value"), backUpEntries(t, cluster, options))
		})
	}
}

func TestInvalidStreamLeavesTheClusterClosedUntilItsRerun(t *testing.T) {
	endpoints, options := startNodes(t), newOptions(func() {})
	restorer, application := openClient(t, endpoints), openClient(t, endpoints)
	content, other := encodeEntries(t, newEntries("value")), encodeEntries(t, newEntries("other"))
	middle := len(content) / 2
	flipped := bytes.Clone(content)
	flipped[middle] ^= 1
	// The last is a file that another backup has overwritten while it was read.
	for _, invalid := range [][]byte{content[:middle], content[:len(content)-1], flipped, append(content[:middle:middle], other[middle:]...)} {
		err := restoreStream(t.Context(), restorer, invalid, options)
		require.ErrorIs(t, err, ErrInvalidFile)
		require.ErrorIs(t, err, ErrIncomplete)
		_, err = application.Begin(t.Context(), coordinator.Options{})
		require.ErrorContains(t, err, "only part of a backup")
	}
	require.NoError(t, restoreStream(t.Context(), restorer, content, options))
	require.Equal(t, newEntries("value"), backUpEntries(t, restorer, options))
}

func TestPausedStreamRestoreCannotOverwriteAfterItsRerun(t *testing.T) {
	cluster, options := startCluster(t), newOptions(func() {})
	content := encodeEntries(t, newEntries("restored"))
	var rerunErr, writeErr error
	err := restoreStream(t.Context(), cluster, content, newOptions(func() {
		rerunErr = restoreStream(t.Context(), cluster, content, options)
		writeErr = writeEntries(t.Context(), cluster, newEntries("application"))
	}))
	require.NoError(t, rerunErr)
	require.NoError(t, writeErr)
	require.ErrorIs(t, err, errSuperseded)
	require.Equal(t, newEntries("application"), backUpEntries(t, cluster, options))
}

func TestStreamRerunSucceedsUntilSuccessIsReported(t *testing.T) {
	cluster, options := startCluster(t), newOptions(func() {})
	content := encodeEntries(t, newEntries("restored"))
	options.OnRestored = func(bool) error { return context.Canceled }
	require.ErrorIs(t, restoreStream(t.Context(), cluster, content, options), context.Canceled)
	require.NoError(t, writeEntries(t.Context(), cluster, newEntries("application")))

	options.OnRestored = func(isAlreadyRestored bool) error {
		require.True(t, isAlreadyRestored)
		return nil
	}
	require.ErrorIs(t, restoreStream(t.Context(), cluster, content[:len(content)-1], options), ErrInvalidFile)
	require.NoError(t, restoreStream(t.Context(), cluster, content, options))
	require.Equal(t, newEntries("application"), backUpEntries(t, cluster, options))
}
