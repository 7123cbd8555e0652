package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// An iterator opens the missing table before it yields the first key, since the two tables are in different levels.
func TestScanIntactReadsUpToDamagedTableAndAfterIt(t *testing.T) {
	config := PebbleConfig{Directory: "engine", fileSystem: vfs.NewMem()}
	engine := openEngine(t, config)
	setKey(engine.Space(1), "ka")
	setKey(engine.Space(1), "kz")
	require.NoError(t, engine.db.Compact(t.Context(), encodeKey(1, []byte("k")), encodeEnd(1, nil), false))
	setKey(engine.Space(1), "km")
	require.NoError(t, engine.db.Flush())
	levels, err := engine.db.SSTables()
	require.NoError(t, err)
	require.Len(t, levels[0], 1)
	require.NoError(t, engine.Close())
	require.NoError(t, config.fileSystem.Remove("engine/"+getTableName(levels[0][0].BackingSSTNum)))

	engine = openEngine(t, config)
	scanFrom := func(start string) (keysAndNext []string) {
		next := ScanIntact(engine.Space(1), []byte(start), []byte("l"), func(key, _ []byte) bool {
			keysAndNext = append(keysAndNext, string(key))
			return true
		})
		return append(keysAndNext, string(next))
	}
	require.Equal(t, []string{"ka", "km"}, scanFrom("k"))
	require.Equal(t, []string{"km"}, scanFrom("km"))
	require.Equal(t, []string{"kz", "l"}, scanFrom("kn"))
	require.NoError(t, engine.Close())
}
