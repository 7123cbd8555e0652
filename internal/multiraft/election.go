package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// startupElectionTicks is the election timeout of the preferred node until it sees an election or
// a leader. It is short so that this node wins when the last node of a starting cluster appears.
const startupElectionTicks = 2

// electionTimer replaces the timer of the Raft library, which draws its timeouts from crypto/rand.
// See journal/election-timer.md.
type electionTimer struct {
	silentTicks         int
	timeoutTicks        int
	isStarting          bool // startupElectionTicks applies.
	isCampaignScheduled bool
}

func (r *replica) resetElectionTimer() {
	minimum := r.worker.host.electionTicks
	r.timer.silentTicks = 0
	r.timer.timeoutTicks = minimum + r.worker.loop.Rand().IntN(minimum*3/4+1)
}

func (r *replica) recordLeaderContact(leaderID uint64) {
	r.leaderID, r.timer.silentTicks, r.timer.isStarting = leaderID, 0, false
}

func (r *replica) tickElectionTimer() {
	timer := &r.timer
	timer.silentTicks++
	if timer.silentTicks >= r.worker.host.electionTicks {
		r.forgetLeader()
	}
	if timer.silentTicks >= timer.timeoutTicks || timer.isStarting && timer.silentTicks >= startupElectionTicks {
		r.campaign()
		r.checkRemoval()
	}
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
		r.ballots = ballotBox{}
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
// appears first. The delay rises with the node's rank in the cluster map, to avoid split votes.
func (r *replica) campaignSoon() {
	if r.timer.isCampaignScheduled {
		return
	}
	r.timer.isCampaignScheduled = true
	desired := r.getDesiredNodes()
	rank := slices.Index(desired, keyspace.GetNodeID(r.id))
	if rank < 0 {
		rank = len(desired)
	}
	spacing, term := r.worker.config.Timing.HeartbeatInterval/5, r.store.term
	r.worker.loop.After(time.Duration(rank)*spacing+r.worker.drawDuration(spacing/4), func() {
		r.timer.isCampaignScheduled = false
		if !r.isClosed && r.leaderID == 0 && r.store.term == term && r.role != raft.StateCandidate {
			r.campaign()
		}
	})
}

// isLogBehind reports whether the log that ends at the Index and LogTerm of message is less up to date
// than this replica's log through index.
func (r *replica) isLogBehind(message *wire.RaftMessage, index uint64) bool {
	term := r.store.termAt(index)
	return message.LogTerm < term || message.LogTerm == term && message.Index < index
}

// isUnpromotedLearner reports whether the replica is a learner as of its commit index. No entry has then
// been committed with its help, because a leader that counts it sends a commit index that covers its promotion.
func (r *replica) isUnpromotedLearner() bool {
	return r.isLearner(r.id) && r.applied.AppliedIndex == r.store.commit && !r.raft.HasReady()
}

func (r *replica) receiveVoteRequest(request *wire.RaftMessage) {
	if r.store.isEmpty() {
		r.timer.silentTicks = 0
		r.beginAbstention(request)
		return
	}
	if r.isUnpromotedLearner() && !r.isLogBehind(request, r.store.commit) && r.store.lastTerm() < request.Term {
		// It cannot campaign, so its uncommitted entries must not make Raft refuse every candidate. One of
		// the requested term must, since it may be all that shows a vote that the replica has lost.
		request = request.CloneVT()
		request.Index, request.LogTerm = r.store.lastIndex(), r.store.lastTerm()
	}
	isCandidateBehind := r.isLogBehind(request, r.store.lastIndex())
	switch {
	case request.Type == wire.RaftMessageType_RAFT_VOTE:
		if !isCandidateBehind && request.Term > r.store.term {
			r.timer.silentTicks, r.timer.isStarting = 0, false
		}
	case isCandidateBehind && r.hasRemoved(r.id):
		r.rejectAsRemoved(request)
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

// stepVoteRequest passes request to Raft, and sends its response with the challenge of request. Raft's
// responses do not name their requests, so no Ready may hold those of two.
func (r *replica) stepVoteRequest(request *wire.RaftMessage) {
	r.step(decodeMessage(request))
	if !r.raft.HasReady() {
		return
	}
	ready := r.raft.Ready()
	var ballot *wire.RaftMessage
	for _, message := range ready.Messages {
		index := slices.IndexFunc(message.Responses, func(response *raftpb.Message) bool {
			return response.GetTo() == request.From && (response.GetType() == raftpb.MsgVoteResp || response.GetType() == raftpb.MsgPreVoteResp)
		})
		if index >= 0 {
			ballot = encodeMessage(message.Responses[index])
			message.Responses = slices.Delete(message.Responses, index, index+1)
		}
	}
	r.handleReady(ready)
	if ballot != nil {
		ballot.Challenge, ballot.RunId = request.Challenge, r.runID
		r.runWhenDurable(func() { r.send(ballot) })
	}
}
