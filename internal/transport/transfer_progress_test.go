package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

func TestLinkProbeNeedsNoHandler(t *testing.T) {
	server, client := startServer(t, nil, "", func(*wire.Frame, rpc.Responder) {}), startClient(t, nil, nil)
	client.call(t, server.address, &wire.Request{Id: 1, Group: rpc.LinkProbeGroup, Body: &wire.Request_Ping{Ping: new(wire.PingRequest)}})
	_, hasProgress := client.GetIdleTime(server.address)
	require.True(t, hasProgress)
}

func TestEmptyFrameIsProgressOnlyWithAnEcho(t *testing.T) {
	for _, echo := range []frameTime{0, 1} {
		c, frame := new(connection), addHeader()
		setTimes(frame, frameTimes{sentAt: 1, echo: echo})
		_, err := c.readFrame(bytes.NewReader(frame))
		require.NoError(t, err)
		require.Equal(t, echo != 0, c.activity.progressAt.Load() != 0)
	}
}
