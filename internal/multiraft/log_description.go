package multiraft

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/confchange"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/primakv/primakv/internal/wire"
)

func (r *replica) describeLog() *wire.ReplicaLog {
	s := r.store
	locate := func(index uint64) *wire.LogPosition { return &wire.LogPosition{Term: s.termAt(index), Index: index} }
	log := &wire.ReplicaLog{Group: r.group, ReplicaId: r.id, Committed: locate(s.commit), Last: locate(s.lastIndex())}
	log.HasUnfinishedRebuild = r.hasUnfinishedRebuild()
	log.HasLostState = r.hasLostState() || log.HasUnfinishedRebuild
	replicated := r.recovery.GetReplicatedPosition()
	log.Replicated = &wire.LogPosition{Term: replicated.Term, Index: replicated.Index}
	reported := r.getReportedCommit()
	log.ReportedCommit = &wire.LogPosition{Term: reported.Term, Index: reported.Index}
	for index := s.baseIndex; index <= s.lastIndex(); index++ {
		if s.termAt(index) != s.termAt(index-1) {
			log.TermStarts = append(log.TermStarts, locate(index))
		}
	}
	for _, configuration := range r.listConfigurations() {
		// The incoming voters commit nothing alone until the outgoing ones have committed the end of the joint configuration.
		voters := configuration.VotersOutgoing
		if len(voters) == 0 {
			voters = configuration.Voters
		}
		log.VoterSets, log.Members = append(log.VoterSets, &wire.VoterSet{ReplicaIds: voters}), listMembers(configuration)
	}
	return log
}

func listMembers(configuration *raftpb.ConfState) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(configuration.Voters, configuration.VotersOutgoing, configuration.Learners))))
}

// listConfigurations returns the configuration at the commit index, and that after each later change in the log.
func (r *replica) listConfigurations() []*raftpb.ConfState {
	changer := confchange.Changer{Tracker: tracker.MakeProgressTracker(1, 0)}
	adopt := func(config tracker.Config, progress tracker.ProgressMap, err error) *raftpb.ConfState {
		changer.Tracker.Config, changer.Tracker.Progress = mustSucceed(config, err), progress
		return changer.Tracker.ConfState()
	}
	_, applied, _ := raftStorage{store: r.store, applied: r.applied}.InitialState() // It has no failure case.
	configurations := []*raftpb.ConfState{adopt(confchange.Restore(changer, applied))}
	for index := r.applied.AppliedIndex + 1; index <= r.store.lastIndex(); index++ {
		if r.store.locate(index).entryType == raftpb.EntryNormal {
			continue
		}
		change, _, err := decodeChange(mustSucceed(r.store.Entries(index, index+1, math.MaxUint64))[0])
		if index <= r.store.commit {
			configurations = nil
		}
		if autoLeave, entersJoint := mustSucceed(change, err).EnterJoint(); entersJoint {
			configurations = append(configurations, adopt(changer.EnterJoint(autoLeave, change.Changes...)))
		} else if change.LeaveJoint() {
			configurations = append(configurations, adopt(changer.LeaveJoint()))
		} else {
			configurations = append(configurations, adopt(changer.Simple(change.Changes...)))
		}
	}
	return configurations
}
