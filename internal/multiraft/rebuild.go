package multiraft

import (
	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
	"github.com/primakv/primakv/internal/wire"
)

// storeRebuildTarget replaces the sender's target in the state of a received snapshot. Later checkpoints inherit it.
// Before cluster version 5, only the process remembers it.
func (r *replica) storeRebuildTarget(state *wire.ReplicaState) {
	var target recovery.Position
	if r.worker.topology.clusterVersion >= clusterversion.Version5 {
		target = r.recovery.GetRebuildTarget()
	}
	state.RebuildTerm, state.RebuildIndex = target.Term, target.Index
}

func (r *replica) loadRebuildTarget() {
	if state := r.store.checkpoint; keyspace.GetGeneration(state.RebuildTerm) >= r.worker.topology.generation {
		r.recovery.SetRebuildTarget(recovery.Position{Term: state.RebuildTerm, Index: state.RebuildIndex})
	}
}
