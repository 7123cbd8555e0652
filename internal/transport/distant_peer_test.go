package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/security"
	"github.com/primakv/primakv/test/knownbug"
)

// startDelayingProxy forwards one connection to target, and adds roundTrip to the data of its client.
func startDelayingProxy(t *testing.T, target string, roundTrip time.Duration) (address string) {
	type chunk struct {
		data  []byte
		dueAt time.Time
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	dialed, err := net.Dial("tcp", target)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close(); dialed.Close() })
	chunks := make(chan chunk, 100)
	go func() {
		defer close(chunks)
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		defer accepted.Close()
		go io.Copy(accepted, dialed) //nolint:errcheck // The client reports a failure.
		for err == nil {
			var size int
			buffer := make([]byte, 16<<10)
			size, err = accepted.Read(buffer)
			chunks <- chunk{buffer[:size], time.Now().Add(roundTrip)}
		}
	}()
	go func() {
		for next := range chunks {
			time.Sleep(time.Until(next.dueAt))
			_, _ = dialed.Write(next.data) // The client reports a failure.
		}
	}()
	return listener.Addr().String()
}

// A proxy hides the round trip from dialTimeout and acknowledgmentTimeout, so only handshakeTimeout shows here.
// See journal/bug-no-connection-at-a-round-trip-of-seconds.md.
func TestNodesConnectAtARoundTripOfThreeSeconds(t *testing.T) {
	t.Parallel()
	serverTLS, byRole := createTLSConfigs(t)
	address := startDelayingProxy(t, startServer(t, serverTLS, "", echoKeys).address, 3*time.Second)
	client := startClient(t, byRole[security.RoleNode], nil)
	client.SendRequest(address, newRead(1, nil))
	var violation error
	select {
	case violation = <-client.disconnects:
	case response := <-client.responses:
		require.Nil(t, response.Error)
	}
	knownbug.Expect(t, violation)
}
