package transport

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

type discardingHandler struct{}

func (discardingHandler) HandleFrame(*wire.Frame, rpc.Responder) {}

func TestClientIsNotReadWhileItsFramesWaitForTheHandler(t *testing.T) {
	t.Parallel()
	const bufferLimit, frameSize, frameCount = 4 << 20, 200 << 10, 40
	const admittedCount = bufferLimit / handlerBudgetDivisor / frameSize
	releases := make(chan func(), frameCount)
	server := NewServer(ServerConfig{
		Ticker:  startTicker(t),
		Handler: discardingHandler{}, BufferLimit: bufferLimit,
		RunAfterFrame: func(_ *wire.Frame, done func()) { releases <- done },
	})
	listener := httptest.NewServer(server)
	defer listener.Close()
	defer server.Close()
	client := startClient(t, nil, nil)
	for id := range uint64(frameCount) {
		client.SendRequest(listener.Listener.Addr().String(), newRead(id+1, make([]byte, frameSize)))
	}
	var held []func()
	for range admittedCount {
		held = append(held, receive(t, releases))
	}
	time.Sleep(100 * time.Millisecond)
	require.Empty(t, releases)
	for _, release := range held {
		release()
	}
	for range frameCount - admittedCount {
		receive(t, releases)()
	}
}
