package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/wire"
)

func TestLoopSenderKeepsOrderAndContent(t *testing.T) {
	const requestCount, batchLength = 3000, 70
	newKey := func(id uint64) []byte {
		if id%100 == 0 {
			return bytes.Repeat([]byte{byte(id)}, 2*maxBatchedSize)
		}
		return bytes.Repeat([]byte{byte(id)}, int(id%700)+1)
	}
	server, client, loop := startServer(t, nil, "", echoKeys), startClient(t, nil, nil), eventloop.NewScheduler(1)
	sender := client.BindLoop(loop)
	for id := uint64(1); id <= requestCount; id++ {
		sender.SendRequest(server.address, newRead(id, newKey(id)))
		if id%batchLength == 0 || id == requestCount {
			loop.Advance(0)
		}
	}
	for id := uint64(1); id <= requestCount; id++ {
		response := receive(t, client.responses)
		require.Equal(t, id, response.Id)
		require.True(t, bytes.Equal(newKey(id), response.GetRead().Values[0].Value))
	}
	sender.SendRequest(server.address, newRead(1, make([]byte, MaxFrameSize)))
	require.Equal(t, wire.ErrorCode_TOO_LARGE, receive(t, client.responses).Error.GetCode())
}
