package multiraft

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/keyspace"
)

// The only voter of a group elects itself, so no quorum notices if its disk is a copy from before the
// group grew. It therefore sends nothing as a leader to a node, and changes no configuration, until
// that node has described its replica. On a current disk it has every committed entry, so a message
// that shows any other stops the host. See journal/lost-state.md.

// ErrOldCopy reports a disk on which a replica is the only voter of a group that has since changed.
var ErrOldCopy = errors.New("the data directory is an old copy")

// nodeCheck is the state of the RAFT_STATE_QUERY messages of one leadership.
type nodeCheck struct {
	challenge    uint64   // 0 before the first query.
	checkedNodes []uint32 // Their responses showed no entry that the leader lacks.
	// conflictingNode is 0 or the last node whose response came from a voter.
	conflictingNode uint32
}

func (r *replica) isOnlyVoter() bool { return len(r.applied.Voters) == 1 && r.isVoter(r.id) }

// hasUnappliedChange reports whether the log holds a configuration change that is not applied.
func (r *replica) hasUnappliedChange() bool {
	return r.store.lastChange.GetIndex() > r.applied.AppliedIndex
}

// commitOwnChange commits the unapplied change in the log of the only voter, which is a majority
// alone. The change may be a promotion, after which the replica must not elect itself.
func (r *replica) commitOwnChange() {
	if s := r.store; r.applied.AppliedIndex == s.commit {
		r.stepAsLeader(&wire.RaftMessage{
			Type: wire.RaftMessageType_RAFT_HEARTBEAT, From: r.decodeChange(s.lastChange).GetNodeId(), Term: s.term, Commit: s.lastChange.GetIndex(),
		})
	}
}

// needsCheck reports whether the replica leads as the only voter and lacks a response from nodeID.
func (r *replica) needsCheck(nodeID uint32) bool {
	return r.leadership != nil && r.isOnlyVoter() && nodeID != r.worker.config.NodeID &&
		!slices.Contains(r.leadership.nodeCheck.checkedNodes, nodeID)
}

// findConflictingNode returns the desired node whose voter blocks configuration changes, or 0.
func (r *replica) findConflictingNode() uint32 {
	if l := r.leadership; l != nil && r.needsCheck(l.nodeCheck.conflictingNode) && slices.Contains(r.getDesiredNodes(), l.nodeCheck.conflictingNode) {
		return l.nodeCheck.conflictingNode
	}
	return 0
}

// queryUncheckedNodes asks the desired nodes that need a check, and reports whether there are any.
func (r *replica) queryUncheckedNodes() (isPending bool) {
	check := &r.leadership.nodeCheck
	for _, nodeID := range r.getDesiredNodes() {
		if !r.needsCheck(nodeID) {
			continue
		}
		if check.challenge == 0 {
			check.challenge = drawNonce(r.worker.loop)
		}
		r.send(&wire.RaftMessage{
			Type: wire.RaftMessageType_RAFT_STATE_QUERY, To: keyspace.MakeReplicaID(0, nodeID),
			Challenge: check.challenge, MapVersion: r.worker.topology.version,
		})
		isPending = true
	}
	return isPending
}

// receiveStateQuery answers for the node, whose replica r may be nil.
func (w *worker) receiveStateQuery(r *replica, query *wire.RaftMessage) {
	response := &wire.RaftMessage{
		Type: wire.RaftMessageType_RAFT_STATE_RESPONSE, Group: query.Group, From: query.To, To: query.From, Challenge: query.Challenge,
	}
	switch {
	case r != nil && !r.store.isEmpty():
		response.Index, response.LogTerm = r.store.commit, r.store.termAt(r.store.commit)
		r.send(response)
	case w.topology.version <= query.MapVersion: // Under a newer map, the node may have deleted its replica.
		w.send(response)
	}
}

// receiveStateResponse handles a response that has passed provesOldCopy.
func (r *replica) receiveStateResponse(response *wire.RaftMessage) {
	nodeID := keyspace.GetNodeID(response.From)
	if !r.needsCheck(nodeID) || r.hasUnappliedChange() || response.Challenge != r.leadership.nodeCheck.challenge {
		return
	}
	check := &r.leadership.nodeCheck
	if response.IsVoter {
		// One of two voters must acknowledge its own removal, so either of the two disks is an old copy.
		if check.conflictingNode == 0 {
			r.logger.Warn("this replica is the only voter, but another node has a voter too; one of them runs on an old copy", "node", nodeID)
		}
		check.conflictingNode = nodeID
		return
	}
	check.checkedNodes = append(check.checkedNodes, nodeID)
}

// provesOldCopy reports whether the replica is the only voter, and the sender of message has committed
// an entry that it lacks. Terms and indexes alone do not suffice: both rise while it leads alone.
func (r *replica) provesOldCopy(message *wire.RaftMessage) bool {
	if !r.isOnlyVoter() || r.hasUnappliedChange() {
		return false
	}
	return message.AppliedMapVersion > r.applied.MapVersion || message.IsVoter && r.isLearner(message.From) ||
		message.Type == wire.RaftMessageType_RAFT_STATE_RESPONSE && r.store.contradicts(message.Index, message.LogTerm)
}

// stopOnOldCopy ends all leaderships and Raft traffic of the host, and then reports the failure. It
// deletes nothing, because the disk may hold the only copy of what the host has acknowledged alone.
func (w *worker) stopOnOldCopy(proof *wire.RaftMessage) {
	h := w.host
	if h.isOldCopy.Swap(true) {
		return
	}
	h.runOnWorkers(func(w *worker, finish func()) {
		w.isShuttingDown = true
		for _, r := range w.replicas {
			if status := r.raft.BasicStatus(); status.RaftState != raft.StateFollower {
				r.stepAsLeader(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_HEARTBEAT, From: proof.From, Term: status.GetTerm() + 1})
			}
		}
		finish()
	}, func() {
		h.config.OnFailure(fmt.Errorf("%w: node %d is the only voter of group %d in it, but node %d has a later state of that group; "+
			"start this node on an empty directory to rebuild it from its peers, without the writes that it has accepted on this copy",
			ErrOldCopy, h.config.NodeID, proof.Group, keyspace.GetNodeID(proof.From)))
	})
}
