package multiraft

import (
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A recovery quorum can need all voters, and only a candidate with the longest log gets their votes. One blocked link would then
// leave a group without a leader, so the messages of an election also travel through the group's other nodes. A relay changes
// nothing in a message. To both ends it is a network that delays and duplicates, which Raft and package recovery allow for.

func isElectionMessage(message *wire.RaftMessage) bool {
	switch message.Type {
	case wire.RaftMessageType_RAFT_PRE_VOTE, wire.RaftMessageType_RAFT_PRE_VOTE_RESPONSE, wire.RaftMessageType_RAFT_VOTE,
		wire.RaftMessageType_RAFT_VOTE_RESPONSE, wire.RaftMessageType_RAFT_PROBE, wire.RaftMessageType_RAFT_PROBE_RESPONSE:
		return true
	}
	return false
}

func (w *worker) isReachable(nodeID uint32) bool { return w.host.health.GetRoundTrip(nodeID) != 0 }

// listRelays returns nil unless the node targetID is silent. A node that reaches no majority of group has none, since it would
// commit nothing as a leader.
func (w *worker) listRelays(group keyspace.GroupID, targetID uint32) (nodeIDs []uint32) {
	if w.host.health.GetSilentTicks(targetID) == 0 {
		return nil
	}
	desired := w.topology.getDesiredNodes(group)
	if nodeIDs = slices.DeleteFunc(slices.Clone(desired), func(nodeID uint32) bool { return !w.isReachable(nodeID) }); len(nodeIDs) < len(desired)/2 {
		return nil
	}
	return nodeIDs
}

// needsRelayedReplication reports whether message is for a node that would be demoted for its silence, if it were not one of two
// voters. Those must commit the promotion of a demoted node that has returned, so they replicate through it until then.
func (w *worker) needsRelayedReplication(message *wire.RaftMessage) bool {
	if message.Probe != nil || w.host.health.GetSilentTicks(keyspace.GetNodeID(message.To)) <= demotionElectionTimeouts*w.host.electionTicks {
		return false
	}
	if !isFromLeader(message) {
		return true // A follower may lack the configuration of its leader.
	}
	r := w.replicasByGroup[message.Group]
	return r != nil && slices.ContainsFunc(r.listVoterSets(), func(voters []uint64) bool { return len(voters) == 2 && slices.Contains(voters, message.To) })
}

// sendThroughRelays takes a stamped message.
func (w *worker) sendThroughRelays(message *wire.RaftMessage) {
	if isElectionMessage(message) || w.needsRelayedReplication(message) {
		for _, nodeID := range w.listRelays(message.Group, keyspace.GetNodeID(message.To)) {
			w.config.Sender.SendRaft(w.topology.addresses[nodeID], message)
		}
	}
}

// distrustRelayedVote makes the vote of an unreachable node count only in a recovery quorum, whose other voters rejoin by voting.
// After a trusted majority with that node, they would wait for a commit that needs it. Less trust only raises the quorum.
func (r *replica) distrustRelayedVote(vote *wire.RaftMessage) {
	if vote.Trust == wire.ReplicaTrust_TRUST_CONFIRMED && len(r.worker.listRelays(r.group, keyspace.GetNodeID(vote.From))) > 0 {
		vote.Trust = wire.ReplicaTrust_TRUST_RECOVERING
	}
}

// relayMessage takes a message for another node. It cannot circulate, since answered probes show that the recipient's address leads to it.
func (w *worker) relayMessage(message *wire.RaftMessage) {
	nodeID := keyspace.GetNodeID(message.To)
	if address, ok := w.topology.addresses[nodeID]; ok && message.Probe == nil && w.isReachable(nodeID) {
		w.config.Sender.SendRaft(address, message.CloneVT())
	}
}
