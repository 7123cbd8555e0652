package engine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
)

func getFixturePath(table pebble.SSTableInfo) string {
	return fmt.Sprint("engine/", table.BackingSSTNum, tableExtension)
}

func TestMissingTableAffectsOnlyItsSpace(t *testing.T) {
	fixture := newDamageFixture(t)
	config := fixture.damageCopy(t, nil)
	require.NoError(t, config.fileSystem.Remove(getFixturePath(fixture.findTable(t, encodeKey(1, []byte("key"))))))
	_, err := OpenPebble(config)
	knownbug.Expect(t, err)
}
