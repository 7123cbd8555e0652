package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

func TestBatchesDoNotBlockOnAFullSocket(t *testing.T) {
	const requestCount = 400
	newKey := func(id uint64) []byte { return bytes.Repeat([]byte{byte(id)}, 50_000+int(id)) }
	resumed := make(chan struct{})
	server := startServer(t, nil, "", func(frame *wire.Frame, responder rpc.Responder) {
		if frame.Requests[0].Id <= requestCount {
			<-resumed
		}
		ProcessFlusher.BeginBatch()
		defer ProcessFlusher.EndBatch()
		echoKeys(frame, responder)
	})
	client := startClient(t, nil, nil)
	client.call(t, server.address, newRead(requestCount+1, nil))
	for id := uint64(1); id <= requestCount; id++ {
		ProcessFlusher.BeginBatch()
		client.SendRequest(server.address, newRead(id, newKey(id)))
		ProcessFlusher.EndBatch()
	}
	close(resumed)
	for id := uint64(1); id <= requestCount; id++ {
		response := receive(t, client.responses)
		require.Equal(t, id, response.Id)
		require.True(t, bytes.Equal(newKey(id), response.GetRead().Values[0].Value))
	}
}
