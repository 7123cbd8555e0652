package engine

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestViewKeepsItsContentWithoutRetainingTables(t *testing.T) {
	directory := t.TempDir()
	engine := openEngine(t, PebbleConfig{Directory: directory})
	setValue := func(id SpaceID, key, value string) {
		batch := engine.Space(id).NewBatch()
		batch.Set([]byte(key), []byte(value))
		batch.Commit()
	}
	setValue(1, "key", "old")
	setValue(2, "a", rand.Text())
	setValue(2, "c", rand.Text())
	engine.Flush()
	oldTables := listFiles(t, directory, "*.sst")
	view := engine.NewView(1)

	setValue(1, "key", "new")
	setValue(2, "b", rand.Text())
	engine.Flush()
	require.NoError(t, engine.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	require.Eventually(t, func() bool {
		return len(listFiles(t, "", oldTables[len(oldTables)-1])) == 0
	}, time.Minute, time.Millisecond, "the old table of space 2 is deleted")
	iterator := view.NewIterator(nil, nil)
	require.True(t, iterator.First())
	require.Equal(t, "old", string(iterator.Value()))
	require.False(t, iterator.Next())
	require.NoError(t, engine.Close(), "Close releases the view and its iterator")
}
