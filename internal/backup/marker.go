package backup

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/wire"
)

// This file migrates a restore that was unfinished in data directory format 2, where the value of
// markerKey named its backup. In any other cluster, that key is an ordinary one.

var markerKey = []byte("\xff\xffprimakv/restore-in-progress")

// readMarkerState returns the phase and the checksum of such a restore.
func (r *restoreRun) readMarkerState(ctx context.Context) (*wire.RestoreState, error) {
	state := &wire.RestoreState{Phase: wire.RestorePhase_RESTORE_CHECKING}
	return state, r.runTxn(ctx, func(ctx context.Context, txn *client.Txn) error {
		values, err := txn.BatchGet(ctx, [][]byte{markerKey})
		if err != nil {
			return err
		}
		if _, err := fmt.Sscanf(string(values[0]), "v1 checksum=%x run=", &state.Checksum); err == nil {
			state.Phase = wire.RestorePhase_RESTORE_LOADING
		}
		return nil
	})
}

// migrateLoadStart sets the LoadStartTs that such a restore lacks. An earlier rerun may have recorded it on the shards.
func (r *restoreRun) migrateLoadStart(fence coordinator.Fence) {
	r.state = proto.CloneOf(r.state)
	r.state.LoadStartTs = chooseLoadStart(fence)
	for _, shard := range fence.Shards {
		if shard.RestoreLoad > 1 && shard.RestoreChecksum == r.checksum {
			r.state.LoadStartTs = shard.RestoreLoad - 1
		}
	}
}

// deleteMarker precedes the entries of a rerun, which write markerKey again if the backup has it.
func (r *restoreRun) deleteMarker(ctx context.Context) error {
	return r.runWrite(ctx, func(_ context.Context, txn *client.Txn) error { return txn.Delete(markerKey) })
}
