package transport

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/bufferbudget"
	"github.com/primakv/primakv/internal/wire"
)

func newAppend(group uint32, index uint64, data []byte) *wire.RaftMessage {
	return &wire.RaftMessage{Group: group, Type: wire.RaftMessageType_RAFT_APPEND, Index: index, Entries: []*wire.RaftEntry{{Data: data}}}
}

// startPipedConnection returns a connection that can write only as fast as the test reads from peer.
func startPipedConnection(t *testing.T) (c *connection, peer net.Conn) {
	socket, peer := net.Pipe()
	c = newConnection(t.Context())
	require.NoError(t, c.attach(socket))
	go func() { _ = c.run(socket, c.newReader(socket), nil) }()
	return c, peer
}

func TestLargeEntryDelaysNoOtherGroup(t *testing.T) {
	c, peer := startPipedConnection(t)
	require.NoError(t, c.send(raftMessageField, newAppend(1, 1, make([]byte, 10<<20))))
	reader := bufio.NewReader(peer)
	_, err := reader.Peek(1) // The transfer has begun.
	require.NoError(t, err)
	for _, message := range []*wire.RaftMessage{
		newAppend(1, 2, nil), newAppend(2, 3, make([]byte, 1<<20)), newAppend(3, 4, nil), {Group: 1, Type: wire.RaftMessageType_RAFT_HEARTBEAT, Index: 5},
	} {
		require.NoError(t, c.send(raftMessageField, message))
	}
	var indexes []uint64
	for receiver := new(connection); len(indexes) < 5; {
		frame, err := receiver.readFrame(reader)
		require.NoError(t, err)
		for _, message := range frame.RaftMessages {
			indexes = append(indexes, message.Index)
		}
	}
	require.Equal(t, []uint64{5, 4, 3, 1, 2}, indexes)
}

func TestStreamsKeepTheirOrderAndContent(t *testing.T) {
	const groupCount, messageCount, budgetSize = 4, 100, 8 << 20
	random, data := rand.New(rand.NewPCG(1, 1)), make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	c, peer := startPipedConnection(t)
	expected := map[uint32][][]byte{} // Group 0 stands for callStream.
	for range messageCount {
		size := []int{0, maxFragmentSize - 20, targetFrameSize - 20, 1 << 20, maxMediumFrameSize - 20}[random.IntN(5)] + random.IntN(40)
		group, value := random.Uint32N(groupCount), data[random.IntN(1000):][:size]
		expected[group] = append(expected[group], value)
		if group == 0 {
			require.NoError(t, c.send(requestField, newRead(1, value)))
		} else {
			require.NoError(t, c.send(raftMessageField, newAppend(group, 1, value)))
		}
	}
	c.close()
	receiver := newConnection(t.Context())
	receiver.receiveBudget = bufferbudget.New(budgetSize)
	requireNext := func(group uint32, value []byte) {
		require.True(t, bytes.Equal(expected[group][0], value), "group %d", group)
		if expected[group] = expected[group][1:]; len(expected[group]) == 0 {
			delete(expected, group)
		}
	}
	for {
		frame, err := receiver.readFrame(peer)
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		for _, request := range frame.Requests {
			requireNext(0, request.GetRead().Keys[0])
		}
		for _, message := range frame.RaftMessages {
			requireNext(message.Group, message.Entries[0].Data)
		}
	}
	require.Zero(t, len(expected))
	require.Zero(t, c.queue.unsentSize.Load())
	require.True(t, receiver.receiveBudget.NewReservation(nil).TryGrow(budgetSize/2), "a reservation was not released")
}

func TestInvalidFragmentsAreRefusedAndReleaseTheirMemory(t *testing.T) {
	encode := func(size, bodySize int) []byte { return newFragment(make([]byte, size), bodySize).bytes }
	for expected, fragments := range map[string][][]byte{
		"fragment has 4 bytes":                             {encode(0, 10)},
		"the limit is 33554432":                            {encode(1, MaxFrameSize+1)},
		"fragments have 12 bytes, but their frame has 10":  {encode(6, 10), encode(6, 10)},
		"frame of 20 bytes interrupts one of 200000 bytes": {encode(1, 200_000), encode(1, 20)},
		"frame of 3000000 bytes interrupts one of 200000":  {encode(1, 200_000), encode(1, 3_000_000)},
		"frame of 3000001 bytes interrupts one of 3000000": {encode(1, 3_000_000), encode(1, 3_000_001)},
		"the peer closed the connection":                   {encode(1, 3_000_000), encode(1, 200_000)},
	} {
		receiver := newConnection(context.Background())
		receiver.receiveBudget = bufferbudget.New(minReceiveBudget)
		err := receiver.readFrames(bytes.NewReader(bytes.Join(fragments, nil)), func(*wire.Frame) error { return nil })
		require.ErrorContains(t, err, expected)
		require.True(t, receiver.receiveBudget.NewReservation(nil).TryGrow(minReceiveBudget/2), expected)
	}
}
