package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/durable"
)

func TestDamagedOptionsFileDoesNotPreventOpening(t *testing.T) {
	fixture := newDamageFixture(t)
	for _, content := range []string{"", "[Version]\n  pebble_ver", "[Options]\n  comparer=leveldb.Byte", "\x00\x00\x00"} {
		config := fixture.damageCopy(t, nil)
		names, err := config.fileSystem.List(config.Directory)
		require.NoError(t, err)
		damagedCount := 0
		for _, name := range names {
			if strings.HasPrefix(name, "OPTIONS-") {
				require.NoError(t, durable.WriteFile(config.fileSystem, config.fileSystem.PathJoin(config.Directory, name), []byte(content)))
				damagedCount++
			}
		}
		require.Equal(t, 1, damagedCount)
		engine := openEngine(t, config)
		requireIntactSpaces(t, engine, 0, 1, 2)
		require.NoError(t, engine.Close())
	}
}
