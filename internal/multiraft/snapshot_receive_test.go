package multiraft

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/keyspace"
)

// stalledLoop holds the work of Go.
type stalledLoop struct {
	eventloop.Loop
	resumeCallbacks []func()
}

func (l *stalledLoop) Go(work, done func()) {
	l.resumeCallbacks = append(l.resumeCallbacks, func() { l.Loop.Go(work, done) })
}

// The snapshot of node 2 ends with a committed entry that the next leader replaces. While node 4 writes the last
// chunk, it helps that leader to commit an inherited value.
func TestSnapshotOfAnEarlierTermDiscardsNoAcknowledgedEntry(t *testing.T) {
	c, successor, restore := commitReplaceableEntry(t)
	index := successor.store.commit
	c.call(1, c.makeWrite(0, 0))
	successor.startCheckpoint()
	c.Advance(50 * time.Millisecond)
	successor.store.truncatePrefix(index, math.MaxInt64)
	w := c.getReplica(4, 0).worker
	loop := &stalledLoop{Loop: w.loop}
	c.filter = func(message *wire.RaftMessage) bool {
		if message.Chunk.GetIsLast() {
			w.loop = loop
		}
		return !involvesNode(message, 1) && (keyspace.GetNodeID(message.To) != 4 || len(message.Entries) == 0)
	}
	c.waitUntil(time.Second, func() bool { return len(loop.resumeCallbacks) == 1 })
	w.loop = loop.Loop

	c.getNode(2).isIsolated = true
	restore()
	c.start(3)
	c.filter = func(message *wire.RaftMessage) bool { return message.Commit < index || !involvesNode(message, 4) }
	c.waitUntil(time.Minute, func() bool { return len(c.histories[0]) == 1 })
	loop.resumeCallbacks[0]()
	c.Advance(50 * time.Millisecond)
	require.Equal(t, index+1, c.getReplica(4, 0).store.lastIndex())
	c.getNode(2).isIsolated, c.filter = false, nil
	c.waitUntilConverged()
}
