package multiraft

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/recovery"
)

// startupElectionTicks is the election timeout of the preferred node until it sees an election or
// a leader. It is short so that this node wins when the last node of a starting cluster appears.
const startupElectionTicks = 2

const (
	// slowLeaderTicks replaces the election timeout under a leader whose node is slow, and whose messages
	// do not restart the timer. Its followers thus replace it even if it cannot transfer its leadership.
	slowLeaderTicks = 2
	// campaignSpacingTicks separates the followers' first campaigns, whatever the phases of their ticks.
	campaignSpacingTicks = 2
)

// electionTimer replaces the timer of the Raft library, which draws its timeouts from crypto/rand.
// See journal/election-timer.md.
type electionTimer struct {
	elapsedTicks        int
	timeoutTicks        int
	rankedTicks         int  // Unless it is 0, it replaces timeoutTicks for the first campaign after a leader timed out.
	isStarting          bool // startupElectionTicks applies.
	isCampaignScheduled bool
}

func (t *electionTimer) restart() { t.elapsedTicks, t.rankedTicks = 0, 0 }

func (r *replica) resetElectionTimer() {
	minimum := r.worker.host.electionTicks
	r.timer.restart()
	r.timer.timeoutTicks = minimum + r.worker.loop.Rand().IntN(minimum*3/4+1)
}

func (r *replica) recordLeaderContact(leaderID uint64) {
	r.leaderID, r.timer.isStarting = leaderID, false
	if !r.shouldReplaceLeader() {
		r.timer.restart()
	}
}

func (r *replica) tickElectionTimer() {
	timer := &r.timer
	timer.elapsedTicks++
	r.expireLeader()
	if timer.elapsedTicks >= cmp.Or(timer.rankedTicks, timer.timeoutTicks) || timer.isStarting && timer.elapsedTicks >= startupElectionTicks {
		r.campaign()
		r.checkRemoval()
	}
}

// expireLeader forgets a leader that has timed out. The first follower in rank campaigns a tick later,
// when the others have forgotten it too.
func (r *replica) expireLeader() {
	timeoutTicks := r.worker.host.electionTicks
	if r.shouldReplaceLeader() {
		timeoutTicks = slowLeaderTicks
	}
	if r.leaderID != 0 && r.timer.elapsedTicks >= timeoutTicks {
		r.timer.rankedTicks = cmp.Or(r.timer.rankedTicks, r.timer.elapsedTicks+1+campaignSpacingTicks*r.getCampaignRank())
		r.forgetLeader()
	}
}

// shouldReplaceLeader reports whether the leader's node is slow, and this replica would serve faster.
func (r *replica) shouldReplaceLeader() bool {
	const slow = wire.HealthCondition_HEALTH_SLOW
	return r.getCondition(r.leaderID) == slow && r.getCondition(r.id) != slow && r.isReadyToLead()
}

func (r *replica) isReadyToLead() bool {
	return r.isVoter(r.id) && !r.hasApplyBacklog() && !r.needsRepair()
}

// getCampaignRank returns the number of replicas that should campaign before this one.
func (r *replica) getCampaignRank() int {
	if !r.isReadyToLead() {
		return len(r.getDesiredNodes())
	}
	return r.getLeaderRank(r.id, keyspace.GetNodeID(r.leaderID))
}

// forgetLeader lets the replica grant votes, which Raft refuses while it knows a leader.
func (r *replica) forgetLeader() {
	if r.leaderID != 0 {
		r.leaderID = 0
		_ = r.raft.ForgetLeader() // It has no failure case.
		r.worker.markDirty(r)
	}
}

func (r *replica) campaign() {
	r.resetElectionTimer()
	if r.isVoter(r.id) && !r.worker.isShuttingDown && !r.isInstallingSnapshot() {
		r.recovery.BeginCampaign()
		_ = r.raft.Campaign() // It has no failure case.
		r.worker.markDirty(r)
	}
}

func (r *replica) campaignAtStartup() {
	if r.worker.topology.getRole(r.group, keyspace.GetNodeID(r.id)) == desiredLeader {
		r.timer.isStarting = true
		r.campaign()
	}
}

// campaignSoon campaigns after a fraction of a heartbeat interval, unless an election or a leader
// appears first. The delay rises with the replica's rank, to avoid split votes.
func (r *replica) campaignSoon() {
	if r.timer.isCampaignScheduled {
		return
	}
	r.timer.isCampaignScheduled = true
	spacing, term := r.worker.config.Timing.HeartbeatInterval/5, r.store.term
	r.worker.loop.After(time.Duration(r.getCampaignRank())*spacing+r.worker.drawDuration(spacing/4), func() {
		r.timer.isCampaignScheduled = false
		if !r.isClosed && r.leaderID == 0 && r.store.term == term && r.role != raft.StateCandidate {
			r.campaign()
		}
	})
}

// getCampaign reports false unless the replica is a candidate.
func (r *replica) getCampaign() (recovery.Campaign, bool) {
	status := r.raft.BasicStatus()
	campaign := recovery.Campaign{
		CandidateID: r.id, Term: status.GetTerm(), IsPreVote: status.RaftState == raft.StatePreCandidate, VoterSets: r.listVoterSets(),
	}
	if campaign.IsPreVote {
		campaign.Term++
	}
	return campaign, campaign.IsPreVote || status.RaftState == raft.StateCandidate
}

// receiveVote handles a vote or pre-vote response, the replica's own included.
func (r *replica) receiveVote(vote *wire.RaftMessage) {
	campaign, isCandidate := r.getCampaign()
	if vote.Reject {
		if campaign.IsPreVote {
			r.adoptCommit(vote)
		}
		r.step(decodeMessage(vote))
	} else if isCandidate {
		r.advanceCampaign(r.recovery.HandleVote(vote, campaign))
	}
}

func (r *replica) advanceCampaign(progress recovery.Progress) {
	for _, probe := range progress.Probes {
		r.timer.isStarting = false
		r.send(probe)
	}
	for _, vote := range progress.WinningVotes {
		r.timer.isStarting = false
		r.step(decodeMessage(vote))
	}
}

// adoptCommit commits the entry that message names, if the log has it. A candidate may need the vote of a replica
// that has a longer log but cannot campaign. One of the two has then missed the commit of a configuration change:
// the candidate that of the replica's removal, or the replica that of its promotion.
func (r *replica) adoptCommit(message *wire.RaftMessage) {
	s, isStoreCurrent := r.store, !r.raft.HasReady()
	if isStoreCurrent && r.leaderID == 0 && message.Commit > s.commit && message.CommitTerm != 0 && s.termAt(message.Commit) == message.CommitTerm {
		// Raft takes a commit index only from a leader.
		r.step(decodeMessage(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_HEARTBEAT, From: message.From, To: r.id, Term: s.term, Commit: message.Commit}))
		_ = r.raft.ForgetLeader() // It has no failure case.
	}
}

func (r *replica) requestVote(request *wire.RaftMessage) {
	request.Commit, request.CommitTerm = r.store.commit, r.store.termAt(r.store.commit)
	r.send(request)
}

func (r *replica) receiveVoteRequest(request *wire.RaftMessage) {
	if r.store.isEmpty() {
		r.timer.restart() // Its timeout could destroy it during the election.
	}
	r.expireLeader()
	isCandidateBehind := recovery.Position{Term: request.LogTerm, Index: request.Index}.IsBefore(r.store.getLast())
	switch {
	case request.Type == wire.RaftMessageType_RAFT_VOTE:
		if !isCandidateBehind && request.Term > r.store.term {
			r.timer.restart()
			r.timer.isStarting = false
		}
	case isCandidateBehind && !r.isVoter(r.id):
		r.adoptCommit(request)
		r.send(&wire.RaftMessage{
			Type: wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE, To: request.From, Term: r.store.term, Reject: true,
			Commit: r.store.commit, CommitTerm: r.store.termAt(r.store.commit),
		})
		return
	case request.Term <= r.store.term:
		// Raft would repeat a vote for the same candidate, which may have forgotten that it led this term.
		r.send(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE, To: request.From, Term: r.store.term, Reject: true})
		return
	case isCandidateBehind && r.leaderID == 0:
		r.campaignSoon()
	}
	r.stepVoteRequest(request)
}

// stepVoteRequest passes request to Raft, and sends its response with the run ID of request. Raft's
// responses do not name their requests, so no Ready may hold those of two.
func (r *replica) stepVoteRequest(request *wire.RaftMessage) {
	r.step(decodeMessage(request))
	if !r.raft.HasReady() {
		return
	}
	ready := r.raft.Ready()
	var vote *wire.RaftMessage
	for _, message := range ready.Messages {
		index := slices.IndexFunc(message.Responses, func(response *raftpb.Message) bool {
			return response.GetTo() == request.From && (response.GetType() == raftpb.MsgVoteResp || response.GetType() == raftpb.MsgPreVoteResp)
		})
		if index >= 0 {
			vote = encodeMessage(message.Responses[index])
			message.Responses = slices.Delete(message.Responses, index, index+1)
		}
	}
	r.handleReady(ready)
	if vote != nil {
		vote.Challenge = request.RunId
		if r.store.isEmpty() {
			vote.DesiredNodeIds, vote.MapVersion = r.getDesiredNodes(), r.worker.topology.version
		}
		r.runWhenDurable(func() { r.send(vote) })
	}
}
