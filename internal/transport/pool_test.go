package transport

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestPoolConnectsOnlyOnceStarted(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	started := make(chan struct{})
	pool := NewPool(PoolConfig{Receiver: &testClient{disconnects: make(chan error, 1)}, Started: started})
	defer pool.Close()

	pool.SendRequest(listener.Addr().String(), new(wire.Request))
	require.NoError(t, listener.SetDeadline(time.Now().Add(100*time.Millisecond)))
	_, err = listener.Accept()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	close(started)
	require.NoError(t, listener.SetDeadline(time.Now().Add(time.Minute)))
	socket, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, socket.Close())
}
