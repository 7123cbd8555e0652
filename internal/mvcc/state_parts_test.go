package mvcc

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
)

func commitState(store *Store, size int) (state []byte) {
	state = make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(state) // It never fails.
	write, end := store.BeginCheckpoint(state)
	batch := store.space.NewBatch()
	write(batch)
	batch.Commit()
	end()
	return state
}

func measureLargestValue(space engine.Space) (size int) {
	iterator := space.NewIterator(nil, nil)
	defer iterator.Close()
	for ok := iterator.First(); ok; ok = iterator.Next() {
		size = max(size, len(iterator.Value()))
	}
	return size
}

func TestLargeStateIsStoredInPartsThatItsSuccessorReplaces(t *testing.T) {
	for _, isReopened := range []bool{false, true} {
		store, space := openStore(ampleLimit)
		for _, step := range []struct{ size, partCount int }{
			{10 << 20, 160}, {2*statePartSize + 1, 3}, {4 * statePartSize, 4}, {1, 0}, {statePartSize + 1, 2}, {0, 0},
		} {
			store.AllowStateParts()
			expected := commitState(store, step.size)
			require.LessOrEqual(t, measureLargestValue(space), statePartSize)
			require.Equal(t, 1+step.partCount, countKeys(space, manifestPrefix))
			require.Equal(t, 1+step.partCount, countKeys(space, manifestCopyPrefix))
			reopened, state := Open(space, NewBudget(ampleLimit))
			require.True(t, bytes.Equal(expected, state), "state of %d bytes", step.size)
			if isReopened {
				store = reopened
			}
		}
	}
}

func TestStateInPartsIsExportedWhole(t *testing.T) {
	store, space := openStore(ampleLimit)
	store.AllowStateParts()
	expected := commitState(store, 3*statePartSize)
	importer := NewImporter(newCountingSpace())
	NewExporter(space).Export([]byte{headerSection}, 1, importer.Import)
	require.True(t, bytes.Equal(expected, importer.GetState()))
}
