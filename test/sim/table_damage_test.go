package sim

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/mvcc"
	"github.com/primakv/primakv/internal/wire"
)

// A wrong false makes restoreLastCopies excuse a group that should have recovered, so no simulation would fail.
func TestHasAllRecordsRequiresACurrentReadableCopy(t *testing.T) {
	const (
		spaceID          engine.SpaceID = 1000 // No replica uses it.
		uncommittedIndex                = math.MaxUint32
	)
	type replica struct {
		appliedIndex uint64
		damageEnd    byte // The engine keys from prefix 1 to this one are unreadable. 0 means an intact replica.
	}
	const noRecord, allButHeaderCopy, allRecords = 2, 'w', 0xff
	for name, test := range map[string]struct {
		replicas []replica
		expected bool
	}{
		"intact log reaches the checkpoint":     {[]replica{{1, allRecords}, {0, 0}}, true},
		"intact log ends before the checkpoint": {[]replica{{uncommittedIndex, allRecords}, {1, 0}}, false},
		"current checkpoint is readable":        {[]replica{{1, allRecords}, {1, noRecord}}, true},
		"earlier checkpoint is readable":        {[]replica{{1, allRecords}, {0, noRecord}}, false},
		"only a header is readable":             {[]replica{{1, allRecords}, {1, allButHeaderCopy}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := startContentionCluster(t)
			var checkpoints []checkpoint
			for index, r := range test.replicas {
				storage := s.machines[index].disk.engine
				writeCheckpointOfOneKey(storage.Space(spaceID))
				if r.damageEnd != 0 {
					storage.CorruptRange(spaceID, []byte{1}, []byte{r.damageEnd})
					storage.Scrub()
				}
				checkpoints = append(checkpoints, checkpoint{s.machines[index], spaceID, &wire.ReplicaState{Group: 1, AppliedIndex: r.appliedIndex}})
			}
			require.Equal(t, test.expected, hasAllRecords(checkpoints))
		})
	}
}

func writeCheckpointOfOneKey(space engine.Space) {
	store, _ := mvcc.Open(space, mvcc.NewBudget(16<<20))
	store.Put([]byte("key"), []byte("value"), 1)
	write, end := store.BeginCheckpoint([]byte("state"))
	defer end()
	batch := space.NewBatch()
	write(batch)
	batch.Commit()
}
