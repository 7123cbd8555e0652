package multiraft

import (
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/primakv/primakv/internal/wire"
)

// Flow control per follower. A message exceeds maxMessageSize only if it has a single entry.
const (
	maxMessageSize      = 512 << 10
	maxInflightMessages = 16
	maxInflightBytes    = 4 << 20
)

// raftStorage is the raft.Storage of a RawNode that starts at the index of applied.
type raftStorage struct {
	*store
	applied         *wire.ReplicaState
	reserveSend     func(index uint64) bool
	readForFollower func(index uint64) []*raftpb.Entry
}

// Entries implements raft.Storage. Raft sends at most an empty append if the result for a follower is empty.
func (s raftStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if isForFollower := !s.omitsLargeData && !s.isStartingCampaign; !isForFollower {
		return s.store.Entries(low, high, maxSize)
	}
	if !s.reserveSend(low) {
		return nil, nil
	}
	return s.listEntries(low, high, maxSize, s.readForFollower)
}

// InitialState implements raft.Storage.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.term), Vote: new(s.vote), Commit: new(s.commit)},
		&raftpb.ConfState{
			Voters: s.applied.Voters, VotersOutgoing: s.applied.OutgoingVoters,
			Learners: s.applied.Learners, LearnersNext: listNextLearners(s.applied), AutoLeave: new(false),
		}, nil
}

// startRaft starts a RawNode as a follower on the store and the applied configuration. It may replace
// another only if prepareRaftRestart has just returned true.
func (r *replica) startRaft() {
	r.raft = mustSucceed(raft.NewRawNode(&raft.Config{
		ID:      r.id,
		Storage: raftStorage{r.store, r.applied, r.reserveSend, r.readEntriesForFollower},
		Applied: r.applied.AppliedIndex,
		// Only a leader is ticked, so ElectionTick is the period of its quorum check.
		ElectionTick:              r.getQuorumCheckTicks(),
		HeartbeatTick:             1,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageSize,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(r.logger.Handler(), slog.LevelDebug)},
	}))
	r.pendingApplies = nil // The new RawNode yields the unapplied entries again.
	r.changeRole(raft.StateFollower, r.leaderID)
	r.worker.markDirty(r)
}

// prepareRaftRestart updates the store, and reports whether it is durable, as a new RawNode assumes.
func (r *replica) prepareRaftRestart() bool {
	r.updateStore()
	return !r.lastWrite.isPending()
}

// updateStore brings the store up to date with the stepped messages.
func (r *replica) updateStore() {
	for r.raft.HasReady() {
		r.handleReady(r.takeReady())
	}
}
