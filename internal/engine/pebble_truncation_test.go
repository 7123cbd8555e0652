package engine

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTruncationOfAnOpenTableIsDamageOfItsSpace(t *testing.T) {
	const keyCount = 1000
	config := PebbleConfig{Directory: t.TempDir()}
	failures := captureFailure(&config)
	engine := openEngine(t, config)
	for id := range SpaceID(2) {
		batch := engine.Space(1 + id).NewBatch()
		for index := range keyCount {
			batch.Set(formatNumberedKey(index), make([]byte, 200))
		}
		batch.Commit()
	}
	engine.Flush()
	tables, err := engine.listTables()
	require.NoError(t, err)
	table := damageFixture{tables: tables}.findTable(t, encodeKey(1, formatNumberedKey(0)))
	_, found := engine.Space(1).Get(formatNumberedKey(0), nil) // This opens the table.
	require.True(t, found)
	require.NoError(t, os.Truncate(filepath.Join(config.Directory, fmt.Sprint(table.BackingSSTNum, tableExtension)), 10))

	lastKey, results := formatNumberedKey(keyCount-1), make(chan error, 1)
	go func() { results <- CatchDamage(func() { engine.Space(1).Get(lastKey, nil) }) }()
	select {
	case err := <-failures:
		require.FailNow(t, "the engine has stopped", "%v", err)
	case err := <-results:
		require.Error(t, err)
	}
	require.ErrorContains(t, engine.GetDamage(1), table.BackingSSTNum.String())
	_, found = engine.Space(2).Get(lastKey, nil)
	require.True(t, found)
	require.NoError(t, engine.Close())
}
