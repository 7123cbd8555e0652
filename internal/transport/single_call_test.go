package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

func TestCallOnNewConnectionDoesNotUseTheOpenOne(t *testing.T) {
	responders := make(chan rpc.Responder, 10)
	server := startServer(t, nil, "", func(frame *wire.Frame, responder rpc.Responder) {
		if len(frame.Requests) > 0 {
			responders <- responder
		}
		echoKeys(frame, responder)
	})
	client, responses := startClient(t, nil, nil), make(chan *wire.Response, 1)
	client.call(t, server.address, newRead(1, []byte("first")))
	client.CallOnNewConnection(server.address, newRead(0, []byte("second")), time.Minute, func(response *wire.Response) { responses <- response })
	require.NotNil(t, receive(t, responses).GetRead())
	require.NotSame(t, receive(t, responders), receive(t, responders))
}

func TestCallOnNewConnectionTimesOut(t *testing.T) {
	server, responses := startServer(t, nil, "", func(*wire.Frame, rpc.Responder) {}), make(chan *wire.Response, 1)
	startClient(t, nil, nil).CallOnNewConnection(server.address, newRead(0, nil), time.Millisecond, func(response *wire.Response) { responses <- response })
	require.Equal(t, wire.ErrorCode_UNAVAILABLE, receive(t, responses).Error.GetCode())
}
