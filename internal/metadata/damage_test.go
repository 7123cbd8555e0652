package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
)

func TestOpenWithDamagedCheckpointRestoresLatestState(t *testing.T) {
	storage := engine.NewMemory()
	group := Open(Config{Space: storage.Space(1)})
	for number := range uint64(2) {
		group.state.OracleLimit = number + 1
		write, _ := group.BeginCheckpoint()
		batch := storage.Space(1).NewBatch()
		write(batch)
		batch.Commit()
	}
	storage.CorruptRange(1, []byte("s"), []byte("t"))
	require.NoError(t, engine.CatchDamage(func() { group = Open(Config{Space: storage.Space(1)}) }))
	require.EqualValues(t, 2, group.state.OracleLimit)
}
