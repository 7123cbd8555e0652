package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The tests that use package partition, which imports this one, reach the harness through these names.

// DetectionTime exceeds the time in which a Pool closes a connection whose data is discarded.
const DetectionTime = 4 * maxUnansweredTicks * livenessInterval

var EchoKeys = echoKeys

type TestClient struct{ *testClient }

func StartTestClient(t *testing.T) TestClient { return TestClient{startClient(t, nil, nil)} }

func StartTestServer(t *testing.T, handler handlerFunc) (address string) {
	return startServer(t, nil, "", handler).address
}

// RequireEcho requires a response from address, and no disconnect before it.
func (c TestClient) RequireEcho(t *testing.T, address string) {
	t.Helper()
	require.Nil(t, c.call(t, address, newRead(1, nil)).Error)
	require.Empty(t, c.disconnects)
}

func (c TestClient) WaitForDisconnect(t *testing.T) error { return receive(t, c.disconnects) }
