package engine

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMeasureSpacesSeparatesTheSpaces(t *testing.T) {
	stored := openEngine(t, PebbleConfig{Directory: t.TempDir()})
	defer func() { require.NoError(t, stored.Close()) }()
	for _, engine := range []Engine{stored, NewMemory()} {
		for id := SpaceID(1); id <= 2; id++ {
			value, batch := make([]byte, int(id)*100_000), engine.Space(id).NewBatch()
			_, _ = rand.NewChaCha8([32]byte{}).Read(value)
			batch.Set([]byte("key"), value)
			batch.Commit()
		}
		engine.Flush()
		sizes := engine.MeasureSpaces()
		require.Len(t, sizes, 2)
		require.InEpsilon(t, 100_000, sizes[1], 0.05)
		require.InEpsilon(t, 200_000, sizes[2], 0.05)
		require.Zero(t, engine.MeasureSpace(3))
	}
}
