package recovery

import (
	"slices"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

type messageList []*wire.RaftMessage

func (l messageList) hasSender(replicaID uint64) bool {
	return slices.ContainsFunc(l, func(message *wire.RaftMessage) bool { return message.From == replicaID })
}

func (l messageList) hasRun(runID uint64) bool {
	return slices.ContainsFunc(l, func(message *wire.RaftMessage) bool { return message.RunId == runID })
}

// probe is one round of RAFT_PROBE messages, which a candidate sends once it has enough votes, and a leader for a rejoin.
type probe struct {
	challenge uint64 // 0 until the probe is sent.
	responses messageList
}

// sendProbe begins or repeats p.
func (s *State) sendProbe(p *probe, nodeIDs []uint32) {
	if p.challenge == 0 {
		p.challenge = s.drawID()
	}
	for index, nodeID := range nodeIDs {
		if nodeID != keyspace.GetNodeID(s.replica.ID) && !slices.Contains(nodeIDs[:index], nodeID) {
			s.replica.Send(&wire.RaftMessage{Type: wire.RaftMessageType_RAFT_PROBE, To: keyspace.MakeReplicaID(0, nodeID), Challenge: p.challenge})
		}
	}
}

// addResponse reports whether response answers p.
func (p *probe) addResponse(response *wire.RaftMessage) bool {
	if p.challenge == 0 || response.Challenge != p.challenge {
		return false
	}
	p.responses = append(p.responses, response)
	return true
}
