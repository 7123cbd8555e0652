package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
)

// A directory of format 1 has no second copy until it is first opened.
func TestDamageToOnlyCopyOfMetadataAffectsOnlyItsSpace(t *testing.T) {
	fixture := newDamageFixture(t)
	engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: fixture.disk})
	require.NoError(t, engine.excise(getMirroredRegion(1).getOtherCopy()))
	require.NoError(t, engine.Close())
	_, err := OpenPebble(fixture.damageCopy(t, flipBitAt(10), fixture.findTable(t, encodeKey(1, []byte(fixtureKeys[0])))))
	knownbug.Expect(t, err)
}
