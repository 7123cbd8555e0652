package engine

import (
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestVerifySpaceFindsDamageThatFollowsTheScrub(t *testing.T) {
	fixture := newDamageFixture(t)
	config := fixture.damageCopy(t, nil)
	engine := openEngine(t, config)
	<-engine.VerifySpace(1)
	require.NoError(t, engine.GetDamage(1))

	path := fmt.Sprint("engine/", fixture.findTable(t, encodeKey(1, []byte("key"))).BackingSSTNum, tableExtension)
	file, err := config.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = io.NewOffsetWriter(file, 0).Write([]byte("overwritten"))
	require.NoError(t, err)
	require.NoError(t, file.Close())

	requests := []<-chan struct{}{engine.VerifySpace(2), engine.VerifySpace(1), engine.VerifySpace(1), engine.VerifySpace(9)}
	for _, done := range requests {
		<-done
	}
	require.Error(t, engine.GetDamage(1))
	requireIntactSpaces(t, engine, 0, 2)
	require.NoError(t, engine.Close())
}
