package transport

import (
	"cmp"
	"crypto/tls"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/security"
	"github.com/primakv/primakv/internal/wire"
)

// testNode is a Pool and a Server that share connections.
type testNode struct {
	*testClient
	server       *Server
	address      string
	raftMessages chan *wire.RaftMessage
}

// startNodePair returns two nodes in ascending order of address.
func startNodePair(t *testing.T, serverTLS, poolTLS *tls.Config) (lower, higher *testNode) {
	nodes := []*testNode{startNode(t, serverTLS, poolTLS), startNode(t, serverTLS, poolTLS)}
	slices.SortFunc(nodes, func(a, b *testNode) int { return cmp.Compare(a.address, b.address) })
	return nodes[0], nodes[1]
}

func startNode(t *testing.T, serverTLS, poolTLS *tls.Config) *testNode {
	listener := httptest.NewUnstartedServer(nil)
	n := &testNode{testClient: newTestClient(), address: listener.Listener.Addr().String(), raftMessages: make(chan *wire.RaftMessage, 1)}
	ticker := startTicker(t)
	n.Pool = NewPool(PoolConfig{Name: n.address, TLS: poolTLS, Receiver: n, Ticker: ticker})
	n.server = NewServer(ServerConfig{Pool: n.Pool, Ticker: ticker, Handler: handlerFunc(func(frame *wire.Frame, responder rpc.Responder) {
		echoKeys(frame, responder)
		for _, message := range frame.RaftMessages {
			n.raftMessages <- message
		}
	})})
	listener.Config.Handler = n.server
	t.Cleanup(n.Close)
	startListener(t, listener, serverTLS)
	t.Cleanup(n.server.Close)
	return n
}

func (n *testNode) isSharingWith(peer *testNode) bool {
	return (*n.sharedConnections.Load())[peer.address] != nil
}

// sendBurst sends peer enough requests to start the sharing, and runs its tick.
func (n *testNode) sendBurst(t *testing.T, peer *testNode) {
	for range 4 * minSharedRequestCount {
		n.SendRequest(peer.address, newRead(0, nil))
	}
	n.call(t, peer.address, newRead(1, nil))
	peer.server.tick()
}

// shareUntilClosed makes higher share the connection of lower, whether or not requests arrive on it.
func shareUntilClosed(t *testing.T, lower, higher *testNode) {
	lower.call(t, higher.address, newRead(1, nil))
	higher.server.mutex.Lock() // It blocks the ticks.
	t.Cleanup(higher.server.mutex.Unlock)
	for range minSharedRequestCount {
		lower.call(t, higher.address, newRead(1, nil))
	}
	higher.server.updateSharedConnections()
	require.True(t, higher.isSharingWith(lower))
}

func TestSharedConnectionDeliversAllMessagesInBothDirections(t *testing.T) {
	t.Parallel()
	nodeTLS, _ := createTLSConfigs(t)
	for _, tlsConfig := range []*tls.Config{nil, nodeTLS} {
		lower, higher := startNodePair(t, tlsConfig, tlsConfig)
		shareUntilClosed(t, lower, higher)
		require.Equal(t, "down", string(higher.call(t, lower.address, newRead(2, []byte("down"))).GetRead().Values[0].Value))
		require.Equal(t, "up", string(lower.call(t, higher.address, newRead(2, []byte("up"))).GetRead().Values[0].Value))
		higher.SendRaft(lower.address, &wire.RaftMessage{Group: 7})
		require.EqualValues(t, 7, receive(t, lower.raftMessages).Group)
		require.Empty(t, *higher.connections.Load(), "the node with the higher address has dialed")
	}
}

func TestSharingEndsWithoutRequests(t *testing.T) {
	t.Parallel()
	lower, higher := startNodePair(t, nil, nil)
	for !higher.isSharingWith(lower) {
		lower.sendBurst(t, higher)
	}
	require.Eventually(t, func() bool { return !higher.isSharingWith(lower) }, testTimeout, time.Millisecond)
	higher.call(t, lower.address, newRead(1, nil))
	require.Contains(t, *higher.connections.Load(), lower.address)
}

func TestEndOfSharedConnectionIsReported(t *testing.T) {
	t.Parallel()
	lower, higher := startNodePair(t, nil, nil)
	for !higher.isSharingWith(lower) {
		lower.sendBurst(t, higher)
	}
	lower.Close()
	cause := receive(t, higher.disconnects)
	require.ErrorContains(t, cause, "the peer closed the connection")
	require.ErrorIs(t, cause, rpc.ErrConnectionStalled, "any other cause starts elections")
	require.False(t, higher.isSharingWith(lower))
}

func TestOnlyTheConnectionOfANodeWithALowerAddressIsShared(t *testing.T) {
	t.Parallel()
	lower, higher := startNodePair(t, nil, nil)
	higher.sendBurst(t, lower)
	require.False(t, lower.isSharingWith(higher), "higher address")

	gateway := &testNode{testClient: newTestClient()}
	gateway.Pool = NewPool(PoolConfig{Name: lower.address, Receiver: gateway})
	defer gateway.Close()
	gateway.sendBurst(t, higher)
	require.False(t, higher.isSharingWith(lower), "pool without a server")

	nodeTLS, byRole := createTLSConfigs(t)
	lower, higher = startNodePair(t, nodeTLS, byRole[security.RoleAdmin])
	lower.sendBurst(t, higher)
	require.False(t, higher.isSharingWith(lower), "admin certificate")
}

func TestAppendsKeepTheirOrderWhenTheSharingStarts(t *testing.T) {
	t.Parallel()
	lower, higher := startNodePair(t, nil, nil)
	const earlierCount = 8
	for index := range uint64(earlierCount) {
		higher.SendRaft(lower.address, newAppend(1, index, nil)) // The handler of lower blocks at the second.
	}
	shareUntilClosed(t, lower, higher)
	higher.SendRaft(lower.address, newAppend(1, earlierCount, nil))
	time.Sleep(livenessInterval) // The last append may overtake the others meanwhile.
	for index := range uint64(earlierCount + 1) {
		require.Equal(t, index, receive(t, lower.raftMessages).Index)
	}
}
