package transport

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/rpc"
)

func TestIncompleteFrameYieldsItsMemory(t *testing.T) {
	t.Parallel()
	server, client := startServer(t, nil, "", echoKeys), startClient(t, nil, nil)
	request := newRead(1, make([]byte, 24<<20))
	frame := appendMessage(make([]byte, frameHeaderSize), requestField, request, request.SizeVT())
	socket := dialRaw(t, server.address)
	_, err := socket.Write(frame[:len(frame)-1])
	require.NoError(t, err)
	require.Nil(t, client.call(t, server.address, newRead(2, make([]byte, 10<<20))).Error)
	require.Empty(t, server.warnings, "a smaller frame has room")
	require.Nil(t, client.call(t, server.address, request).Error)
	require.Contains(t, receive(t, server.warnings), errStalledFrame.Error())
}

func TestReaderOfManyLargeValuesIsSlowedInsteadOfDisconnected(t *testing.T) {
	t.Parallel()
	const readCount = 3 * maxQueuedBytes >> 20
	var wasFull atomic.Bool
	value := make([]byte, 1<<20)
	server := startServer(t, nil, "", func(frame *wire.Frame, responder rpc.Responder) {
		accepted := responder.(*acceptedConnection)
		for _, request := range frame.Requests {
			rpc.Call{Request: request, Responder: responder}.Reply(newReadResponse(value))
			wasFull.CompareAndSwap(false, accepted.IsFull())
			if size := accepted.queue.unsentSize.Load(); size > sendShareOverdraft*maxSendShare+2<<20 {
				t.Errorf("%d bytes are unsent", size)
			}
		}
	})
	client := startClient(t, nil, nil)
	for id := range uint64(readCount) {
		client.SendRequest(server.address, newRead(id+1, nil))
	}
	for valueCount := 0; valueCount < readCount; {
		if response := receive(t, client.responses); response.Error.GetCode() == wire.ErrorCode_BLOCKED {
			client.SendRequest(server.address, newRead(response.Id, nil))
		} else {
			require.Equal(t, len(value), len(response.GetRead().Values[0].Value))
			valueCount++
		}
	}
	require.True(t, wasFull.Load())
	require.Empty(t, client.disconnects)
}
