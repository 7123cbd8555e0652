package transport

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestOversizedMessagesWithoutAResponseAreLogged(t *testing.T) {
	server, client, lines := startServer(t, nil, "", echoKeys), startClient(t, nil, nil), make(logLines, 2)
	client.config.Logger = slog.New(slog.NewTextHandler(lines, nil))
	oversized := make([]byte, MaxFrameSize)
	client.SendRaft(server.address, &wire.RaftMessage{Entries: []*wire.RaftEntry{{Data: oversized}}})
	require.Regexp(t, "dropped a Raft message.*the limit is 33554432", receive(t, lines))
	client.SendRequest(server.address, newRead(0, oversized[:maxRequestSize]))
	require.Regexp(t, "dropped a request.*the limit is 32505856", receive(t, lines))
	require.Nil(t, client.call(t, server.address, newRead(1, nil)).Error)
}

func TestRequestThatNoRaftMessageCouldHoldIsRefused(t *testing.T) {
	server, request := startServer(t, nil, "", echoKeys), newRead(1, make([]byte, maxRequestSize))
	_, err := dialRaw(t, server.address).Write(appendMessage(make([]byte, frameHeaderSize), requestField, request, request.SizeVT()))
	require.NoError(t, err)
	require.Contains(t, receive(t, server.warnings), "the limit is 32505856")
}
