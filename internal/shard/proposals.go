package shard

import (
	"fmt"
	"slices"

	"github.com/primakv/primakv/api/wire"
)

// maxEntrySize bounds a Raft entry, unless it holds a single larger command.
const maxEntrySize = 1 << 20

type proposal struct {
	command *wire.ShardCommand
	request request
	size    int
}

// proposalQueue holds the leader's commands from admission until they are applied, in log order.
type proposalQueue struct {
	queued      []proposal
	queuedBytes int
	inFlight    []inFlightEntry
}

type inFlightEntry struct {
	commands  []*wire.ShardCommand
	proposals []proposal // Parallel to commands.
}

func (q *proposalQueue) push(command *wire.ShardCommand, origin request) {
	size := command.SizeVT()
	q.queued = append(q.queued, proposal{command, origin, size})
	q.queuedBytes += size
}

// takeEntry moves a prefix of the queued commands into an entry. It returns nil if there are none.
func (q *proposalQueue) takeEntry() []byte {
	if len(q.queued) == 0 {
		return nil
	}
	entry := wire.ShardEntry{Commands: make([]*wire.ShardCommand, 0, len(q.queued))}
	size := 0
	for _, queued := range q.queued {
		if size > 0 && size+queued.size > maxEntrySize {
			break
		}
		entry.Commands = append(entry.Commands, queued.command)
		size += queued.size
	}
	count := len(entry.Commands)
	q.inFlight = append(q.inFlight, inFlightEntry{entry.Commands, q.queued[:count]})
	q.queued = append(make([]proposal, 0, len(q.queued)), q.queued[count:]...)
	q.queuedBytes -= size
	data, err := entry.MarshalVT()
	if err != nil {
		panic(fmt.Errorf("encode entry of %d commands: %w", count, err))
	}
	return data
}

func (q *proposalQueue) popInFlight() inFlightEntry {
	oldest := q.inFlight[0]
	q.inFlight = slices.Delete(q.inFlight, 0, 1)
	return oldest
}

// TakeProposal implements multiraft.StateMachine.
func (s *Shard) TakeProposal() []byte {
	if s.leader == nil {
		return nil
	}
	return s.leader.proposals.takeEntry()
}

// propose queues command for the next entry and asks for that entry.
func (l *leader) propose(command *wire.ShardCommand, origin request) {
	l.proposals.push(command, origin)
	l.config.Replica.RequestProposal()
}
