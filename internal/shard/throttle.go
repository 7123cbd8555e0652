package shard

import "github.com/primakv/primakv/api/wire"

const (
	// A leader with this much to replicate after the entry in flight leaves prewrites in its loop's queue.
	maxQueuedCommandCount = 4 << 10
	maxQueuedBytes        = 2 * maxEntrySize
)

// CanServe implements multiraft.StateMachine.
func (s *Shard) CanServe(received *wire.Request) bool {
	proposals := &s.leader.proposals
	return proposals.queuedCount < maxQueuedCommandCount && proposals.queuedBytes < maxQueuedBytes || received.GetPrewrite() == nil
}
