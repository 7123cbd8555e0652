package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func requireLostMetadataInSpace1(t *testing.T, config PebbleConfig) {
	for range 2 { // A restart finds it again.
		engine := openEngine(t, config)
		require.NoError(t, engine.rewriteRegion(getMirroredRegion(1))) // As the scrub requests it.
		require.ErrorIs(t, engine.GetDamage(1), ErrMetadataLost)
		require.Equal(t, []SpaceID{0, 1, 2}, engine.ListSpaces())
		requireIntactSpaces(t, engine, 0, 2)
		require.NoError(t, engine.Close())
	}
	engine := openEngine(t, config)
	engine.DropSpace(1)
	require.Equal(t, []SpaceID{0, 2}, engine.ListSpaces())
	require.NoError(t, engine.Close())
}

// A directory of format 1 has no second copy until it is first opened.
func TestDamageToOnlyCopyOfMetadataAffectsOnlyItsSpace(t *testing.T) {
	fixture := newDamageFixture(t)
	engine := openEngine(t, PebbleConfig{Directory: "engine", fileSystem: fixture.disk})
	require.NoError(t, engine.excise(getMirroredRegion(1).getOtherCopy()))
	require.NoError(t, engine.Close())
	requireLostMetadataInSpace1(t, fixture.damageCopy(t, flipBitAt(10), fixture.findTable(t, encodeKey(1, []byte(fixtureKeys[0])))))
}

func TestDamageToBothCopiesOfMetadataAffectsOnlyItsSpace(t *testing.T) {
	fixture := newDamageFixture(t)
	key := encodeKey(1, []byte(fixtureKeys[0]))
	requireLostMetadataInSpace1(t, fixture.damageCopy(t, flipBitAt(10), fixture.findTable(t, key), fixture.findTable(t, toOtherCopy(key))))
}
