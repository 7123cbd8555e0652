package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A state machine reports that it is full only after an entry has filled it, so each replica of a node could exceed its
// memory by a whole entry. A large entry therefore waits for the node's applyBudget, and holds its reservation until the
// state machine is not full or a checkpoint includes the entry. That depends only on the node's own disk.
//
// The waiting entries would take as much memory, so Raft yields them without their data, which stays in the log.

// minLargeEntrySize is the memory, in bytes, from which the application of an entry needs a reservation.
const minLargeEntrySize = 256 << 10

// takeReady returns Raft's next Ready. That call reads the store only for the committed entries.
func (r *replica) takeReady() raft.Ready {
	r.store.omitsLargeData = true
	defer func() { r.store.omitsLargeData = false }()
	return r.raft.Ready()
}

// measureApplication returns the memory that the application of entry, a committed EntryNormal, needs, in bytes.
func (r *replica) measureApplication(entry *raftpb.Entry) int {
	size := int(r.store.locate(entry.GetIndex()).dataSize)
	if loader, isLoader := r.machine.wrapped.(ValueLoader); isLoader && size < minLargeEntrySize {
		size += loader.MeasureLoadedValues(entry.Data)
	}
	return size
}

// reserveApplication reports whether the committed entry at index, which needs size bytes, may be applied now.
// Otherwise the replica resumes once it may. The state machine must be open and not full.
func (r *replica) reserveApplication(index uint64, size int) bool {
	if size < minLargeEntrySize {
		return true
	}
	if r.applyReservation == nil || r.applyReservation.index != index {
		r.releaseApplyReservation()
		r.applyReservation = &entryReservation{
			index: index, size: int64(size), isCommit: !r.store.locate(index).isLarge(), onGrant: func() { r.worker.loop.Post(r.resumeApplying) },
		}
		r.worker.host.applyBudget.reserve(r.applyReservation, r.leadership != nil)
	}
	isGranted := r.applyReservation.isGranted.Load()
	if !isGranted && r.leadership == nil {
		r.store.evict(r.store.lastIndex(), 0)
	}
	return isGranted
}

// loadData returns the data of entry, which is committed.
func (s *store) loadData(entry *raftpb.Entry) []byte {
	if index := entry.GetIndex(); len(entry.Data) == 0 && s.locate(index).isLarge() {
		return mustSucceed(s.Entries(index, index+1, 1))[0].Data
	}
	return entry.Data
}

// releaseFinishedApplyReservation also releases the reservation of an entry that cannot be applied, since the state machine is full.
func (r *replica) releaseFinishedApplyReservation() {
	if r.applyReservation == nil || r.background.isRunning {
		return
	}
	index := r.applyReservation.index
	isApplied := r.applied.AppliedIndex >= index
	if !r.machine.isOpen() || r.store.checkpoint.AppliedIndex >= index || isApplied != r.machine.IsFull() {
		r.releaseApplyReservation()
	}
}

func (r *replica) releaseApplyReservation() {
	if r.applyReservation != nil {
		r.worker.host.applyBudget.release(r.applyReservation)
		r.applyReservation = nil
	}
}

// isWaitingForApplyBudget reports whether the next entry waits for other replicas.
func (r *replica) isWaitingForApplyBudget() bool {
	return r.applyReservation != nil && !r.applyReservation.isGranted.Load()
}
