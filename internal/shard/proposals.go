package shard

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/shard/freelist"
	"github.com/primakv/primakv/internal/wire"
)

const (
	// maxEntrySize bounds a Raft entry with its valueSize, unless it holds a single larger command.
	maxEntrySize = 1 << 20
	// An idle leader keeps the buffers of an entry in flight and of a queued one, up to maxFreeSize.
	maxFreeCount = 2
	maxFreeSize  = 64 << 10
	// commandsField is the number of wire.ShardEntry.commands.
	commandsField protowire.Number = 1
)

// proposal is one Raft entry of this leader.
type proposal struct {
	data     []byte // An encoded wire.ShardEntry, which is the concatenation of its commands.
	dataSize int    // The length of data at takeEntry, which drops a large buffer.
	commands []*wire.ShardCommand
	origins  []request // Parallel to commands.
	// valueSize is the size, in bytes, of the lock values that the commands may commit. A replica may have to load all of them.
	valueSize int
	takenAt   time.Duration // The time of takeEntry.
}

// proposalQueue holds the leader's commands from their proposal until they are applied, in log order.
type proposalQueue struct {
	entries       []*proposal
	inFlightCount int // The first entries, which Raft has taken.
	// queuedCount and queuedBytes measure the commands of the other entries.
	queuedCount, queuedBytes int
	freeList                 []*proposal // Applied entries, for reuse.
	// prewrites locates the latest proposed prewrite of each transaction.
	prewrites map[keyspace.Timestamp]commandPosition
	progress  replicationProgress
}

type commandPosition struct {
	entry *proposal
	index int
}

// push encodes command at once, while its request is in the processor's cache. valueSize is its part of proposal.valueSize.
func (q *proposalQueue) push(command *wire.ShardCommand, origin request, valueSize int) {
	size := command.SizeVT()
	if last := len(q.entries) - 1; last < q.inFlightCount || len(q.entries[last].data)+q.entries[last].valueSize+size+valueSize > maxEntrySize {
		q.entries = append(q.entries, freelist.Take(&q.freeList))
	}
	entry := q.entries[len(q.entries)-1]
	entry.valueSize += valueSize
	previousSize := len(entry.data)
	data := protowire.AppendVarint(protowire.AppendTag(entry.data, commandsField, protowire.BytesType), uint64(size))
	entry.data = slices.Grow(data, size)[:len(data)+size]
	if _, err := command.MarshalToSizedBufferVT(entry.data[len(data):]); err != nil {
		panic(fmt.Errorf("encode command of %d bytes: %w", size, err))
	}
	if command.Prewrite != nil {
		if q.prewrites == nil {
			q.prewrites = map[keyspace.Timestamp]commandPosition{}
		}
		q.prewrites[command.Prewrite.StartTs] = commandPosition{entry, len(entry.commands)}
	}
	entry.commands, entry.origins = append(entry.commands, command), append(entry.origins, origin)
	q.queuedCount, q.queuedBytes = q.queuedCount+1, q.queuedBytes+len(entry.data)-previousSize
}

// mergeCopy reports whether r, a prewrite of the transaction startTS, is a copy of a request that has been proposed.
// The response to that request then goes to the connection of r. A router resends a prewrite whose replication is slow,
// and a second command would slow it further.
func (q *proposalQueue) mergeCopy(r request, startTS keyspace.Timestamp) bool {
	position, ok := q.prewrites[startTS]
	if !ok || position.entry.origins[position.index].Request.Id != r.Request.Id {
		return false
	}
	position.entry.origins[position.index].redirectResponse(r.Responder)
	return true
}

// endMerging precedes the application of entry, which may dispatch its prewrites again.
func (q *proposalQueue) endMerging(entry *proposal) {
	for _, command := range entry.commands {
		if command.Prewrite != nil && q.prewrites[command.Prewrite.StartTs].entry == entry {
			delete(q.prewrites, command.Prewrite.StartTs)
		}
	}
}

// takeEntry returns the oldest queued entry, or nil.
func (q *proposalQueue) takeEntry() []byte {
	if q.queuedCount == 0 {
		return nil
	}
	entry := q.entries[q.inFlightCount]
	q.inFlightCount++
	q.queuedCount, q.queuedBytes = q.queuedCount-len(entry.commands), q.queuedBytes-len(entry.data)
	data := entry.data
	if entry.dataSize = len(data); cap(data) > maxFreeSize {
		entry.data = nil // Raft has its own copy.
	}
	return data
}

// removeOldest discards the first entry once it is applied.
func (q *proposalQueue) removeOldest() {
	applied := q.entries[0]
	q.entries, q.inFlightCount = slices.Delete(q.entries, 0, 1), q.inFlightCount-1
	if applied.data != nil && len(q.freeList) < maxFreeCount {
		clear(applied.commands)
		clear(applied.origins)
		*applied = proposal{data: applied.data[:0], commands: applied.commands[:0], origins: applied.origins[:0]}
		q.freeList = append(q.freeList, applied)
	}
}

// TakeProposal implements multiraft.StateMachine.
func (s *Shard) TakeProposal() []byte {
	if s.leader == nil {
		return nil
	}
	data := s.leader.proposals.takeEntry()
	if data != nil {
		s.leader.watchReplication()
	}
	return data
}

// propose queues command for the next entry and asks for that entry.
func (l *leader) propose(command *wire.ShardCommand, origin request) {
	l.queueCommand(command, origin)
	l.config.Replica.RequestProposal()
}

func (l *leader) queueCommand(command *wire.ShardCommand, origin request) {
	l.proposals.push(command, origin, l.measureCommittedValues(command))
}
