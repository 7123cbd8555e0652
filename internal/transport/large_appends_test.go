package transport

import (
	"bytes"
	"context"
	"io"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/bufferbudget"
	"github.com/primakv/primakv/internal/wire"
)

func TestFrameOfALargeEntrySharesItsData(t *testing.T) {
	data := bytes.Repeat([]byte("0123456789"), 1<<20)
	message := newAppend(1, 2, data)
	message.Term, message.Commit, message.IsShortOfMemory, message.Entries[0].Term = 3, 4, true, 5
	c, peer := startPipedConnection(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, c.send(raftMessageField, message))
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(data)/2), "allocated bytes")

	frame := new(wire.Frame)
	for receiver := new(connection); len(frame.RaftMessages) == 0; {
		var err error
		frame, err = receiver.readFrame(peer)
		require.NoError(t, err)
	}
	expected, err := message.MarshalVT()
	require.NoError(t, err)
	received, err := frame.RaftMessages[0].MarshalVT()
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, received), "the received message differs")
}

func TestNodeBoundsTheLargeAppendsForASlowPeer(t *testing.T) {
	const entrySize, groupCount, smallGroup = 3 << 20, 8, 9
	pool := NewPool(PoolConfig{})
	t.Cleanup(NewServer(ServerConfig{Pool: pool, BufferLimit: entrySize * 3 / 2}).Close)
	c, peer := startPipedConnection(t)
	pool.connections.Store(&connectionMap{"peer": c})
	data := make([]byte, entrySize)
	for group := range uint32(groupCount) {
		pool.SendRaft("peer", newAppend(group, 1, data))
		pool.SendRaft("peer", newAppend(group, 2, nil))
	}
	require.Less(t, c.queue.unsentSize.Load(), int64(3*entrySize), "unsent bytes")
	pool.SendRaft("peer", newAppend(smallGroup, 1, nil))
	pool.SendRaft("peer", &wire.RaftMessage{Group: groupCount - 1, Type: wire.RaftMessageType_RAFT_HEARTBEAT})

	receiver, countsByGroup := new(connection), map[uint32]int{}
	receiveMessages := func(count int) {
		for count > 0 {
			frame, err := receiver.readFrame(peer)
			require.NoError(t, err)
			for _, message := range frame.RaftMessages {
				countsByGroup[message.Group]++
				count--
			}
		}
	}
	receiveMessages(6)
	require.Equal(t, map[uint32]int{0: 2, 1: 2, groupCount - 1: 1, smallGroup: 1}, countsByGroup)
	pool.SendRaft("peer", newAppend(2, 1, data))
	receiveMessages(1)
	require.Equal(t, 1, countsByGroup[2], "appends of group 2 after the backlog has ended")
}

func TestLargeFrameOfAClientWaitsForACollectionAboveTheMemoryLimit(t *testing.T) {
	c := newConnection(context.Background())
	c.receiveBudget, c.handlerBudget = bufferbudget.New(minReceiveBudget), bufferbudget.NewOrdered(minReceiveBudget)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := c.readPart(bytes.NewReader(nil), 1, maxMediumFrameSize+1)
	require.ErrorIs(t, err, io.EOF)
	runtime.ReadMemStats(&after)
	require.Greater(t, after.NumForcedGC, before.NumForcedGC)
}
