package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/primakv/primakv/internal/wal"
)

const (
	// maxRoundsPerBatch bounds the time for which a replica with a backlog occupies its loop.
	maxRoundsPerBatch = 8
	// leaderCacheSize bounds the applied entries that a leader caches for its slower followers.
	leaderCacheSize = 128 << 10
)

// process does the work that Raft and the state machine have queued.
func (r *replica) process() {
	for range maxRoundsPerBatch {
		switch {
		case r.raft.HasReady():
			r.handleReady(r.raft.Ready())
		case r.isApplyDue() && r.applyCommitted():
		case r.leadership != nil && (r.startReadRound() || r.propose()):
		default:
			return
		}
	}
	r.worker.loop.Post(func() { r.worker.markDirty(r) })
}

func (r *replica) handleReady(ready raft.Ready) {
	mustSync := len(ready.Entries) > 0
	if state := ready.HardState; state != nil {
		mustSync = mustSync || state.GetTerm() != r.store.term || state.GetVote() != r.store.vote
		r.store.term, r.store.vote, r.store.commit = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	// A change of the commit index alone is saved with the next record.
	if mustSync {
		r.store.append(ready.Entries, r.writeRecord(ready.Entries))
	}
	if ready.SoftState != nil {
		r.changeRole(ready.RaftState, ready.Lead)
	}
	for _, message := range ready.Messages {
		r.dispatch(message)
	}
	if r.leadership != nil {
		r.leadership.isProbeDue = false
		r.completeReadRounds(ready.ReadStates)
	}
}

// writeRecord appends the hard state and entries to the write-ahead log. The worker's next batch
// starts the sync.
func (r *replica) writeRecord(entries []*raftpb.Entry) wal.Position {
	r.store.recordPosition, r.lastWrite = r.worker.writer.append(r.store.makeRecord(entries))
	r.worker.markDirty(r)
	return r.store.recordPosition
}

// runWhenDurable calls callback once the replica's records are durable, unless it is closed by then.
func (r *replica) runWhenDurable(callback func()) {
	if !r.lastWrite.isPending() {
		callback()
		return
	}
	r.lastWrite.callbacks = append(r.lastWrite.callbacks, func() {
		if !r.isClosed {
			callback()
		}
	})
}

func (r *replica) changeRole(role raft.StateType, leaderID uint64) {
	previous := r.role
	r.role, r.leaderID = role, leaderID
	if role == previous {
		return
	}
	r.endLeadership()
	r.resetElectionTimer()
	if role == raft.StateLeader {
		r.beginLeadership()
	}
}

func (r *replica) dispatch(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
		if len(message.Responses) > 0 {
			r.runWhenDurable(func() { r.deliverResponses(message.Responses) })
		}
	case raftpb.MsgStorageApply:
		r.queueApply(message)
	case raftpb.MsgSnap:
		r.startOutgoingSnapshot(message.GetTo())
	case raftpb.MsgApp:
		if len(message.Entries) > 0 || r.needsEmptyAppends() {
			r.send(encodeMessage(message))
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r.requestVote(message)
	default:
		r.send(encodeMessage(message))
	}
}

// deliverResponses handles the messages that had to wait for the log to be durable.
func (r *replica) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		kind := response.GetType()
		if response.GetTo() == r.id && kind != raftpb.MsgPreVoteResp && kind != raftpb.MsgVoteResp {
			r.step(response)
			continue
		}
		if kind == raftpb.MsgAppResp && !response.GetReject() {
			r.recovery.recordMatch(response.GetTerm(), response.GetIndex())
		}
		r.send(encodeMessage(response))
	}
}

// applyCommitted applies pending entries until the state machine is full, and reports whether it
// applied any.
func (r *replica) applyCommitted() bool {
	previousIndex := r.applied.AppliedIndex
	for len(r.pendingApplies) > 0 && r.applyEntries(r.pendingApplies[0].Entries) {
		for _, response := range r.pendingApplies[0].Responses {
			r.step(response)
		}
		r.pendingApplies[0], r.pendingApplies = nil, r.pendingApplies[1:]
	}
	r.applyBatch.size, r.applyBatch.isDue = 0, len(r.pendingApplies) > 0
	r.trackMemoryStall(len(r.pendingApplies) > 0)
	hasApplied := r.applied.AppliedIndex > previousIndex
	if hasApplied || len(r.pendingApplies) > 0 {
		retainedSize := 0
		if r.leadership != nil {
			retainedSize = leaderCacheSize
		}
		r.store.evict(r.applied.AppliedIndex, retainedSize)
		r.checkpointIfMemoryIsShort()
	}
	return hasApplied
}

// applyEntries reports whether all of entries are now applied.
func (r *replica) applyEntries(entries []*raftpb.Entry) bool {
	for _, entry := range entries {
		if entry.GetIndex() <= r.applied.AppliedIndex {
			continue
		}
		isOwnTerm := r.leadership != nil && entry.GetTerm() == r.store.term
		switch {
		case entry.GetType() == raftpb.EntryConfChange:
			r.applyConfigurationChange(entry)
		case len(entry.Data) == 0:
		case r.machine.IsFull():
			return false
		default:
			r.machine.Apply(entry.Data, isOwnTerm)
		}
		r.applied.AppliedIndex, r.applied.AppliedTerm = entry.GetIndex(), entry.GetTerm()
		if isOwnTerm && !r.leadership.isServing {
			r.leadership.isServing = true
			r.machine.StartLeading()
		}
	}
	return true
}

// resumeApplying retries the entries that wait for memory.
func (r *replica) resumeApplying() {
	if len(r.pendingApplies) > 0 {
		r.worker.markDirty(r)
	}
}

func (r *replica) decodeChange(entry *raftpb.Entry) *raftpb.ConfChange {
	change := &raftpb.ConfChange{}
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		panic(fmt.Sprintf("decode configuration change at index %d of group %d: %v", entry.GetIndex(), r.group, err))
	}
	return change
}

func (r *replica) applyConfigurationChange(entry *raftpb.Entry) {
	change := r.decodeChange(entry)
	configuration := r.raft.ApplyConfChange(change)
	r.applied.Voters, r.applied.Learners = configuration.Voters, configuration.Learners
	r.applied.MapVersion = max(r.applied.MapVersion, change.GetId())
	// Saving the commit index keeps a restart from returning to a configuration whose nodes are gone.
	r.writeRecord(nil)
	if r.leadership != nil {
		r.updatePeers()
	}
}
