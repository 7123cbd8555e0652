package transport

import (
	"bufio"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
)

func newVersionRange(oldest, latest clusterversion.Version) clusterversion.Range {
	return clusterversion.Range{Oldest: oldest, Latest: latest}
}

func connectWithVersions(t *testing.T, listener *httptest.Server, versions clusterversion.Range) (net.Conn, error) {
	address := listener.Listener.Addr().String()
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	_, err = requestUpgrade(socket, bufio.NewReader(socket), address, newHandshakeHeader("", versions))
	return socket, err
}

func TestHandshakeNegotiatesUntilTheVersionIsFinalized(t *testing.T) {
	var oldest atomic.Uint32
	oldest.Store(4)
	server := NewServer(ServerConfig{
		ClusterID: func() string { return "east" }, GetVersions: func() clusterversion.Range { return newVersionRange(oldest.Load(), 5) },
	})
	defer server.Close()
	listener := httptest.NewServer(server)
	defer listener.Close()
	waitForOutdatedClients := func(expectedCount int, expectedAddress string) {
		require.Eventually(t, func() bool {
			count, address := server.CountOutdatedClients()
			return count == expectedCount && address == expectedAddress
		}, time.Minute, time.Millisecond)
	}

	for _, versions := range []clusterversion.Range{newVersionRange(4, 5), newVersionRange(5, 6)} {
		_, err := connectWithVersions(t, listener, versions)
		require.NoError(t, err)
	}
	outdated, err := connectWithVersions(t, listener, newVersionRange(4, 4))
	require.NoError(t, err)
	waitForOutdatedClients(1, outdated.LocalAddr().String())
	_, err = connectWithVersions(t, listener, newVersionRange(6, 7))
	require.ErrorContains(t, err, "the peer needs cluster versions 4 to 5, but this program needs versions 6 to 7: upgrade the peer")

	oldest.Store(5)
	waitForOutdatedClients(0, "")
	_, err = connectWithVersions(t, listener, newVersionRange(4, 4))
	require.Equal(t, &clusterversion.MismatchError{Local: newVersionRange(4, 4), Peer: newVersionRange(5, 5), PeerClusterID: "east"}, err)
}

func TestRefusalOfAReleaseBeforeNegotiationNamesItsVersion(t *testing.T) {
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, `protocol is "primakv/4", expected "primakv/3": all nodes and clients need releases with the same wire version`, http.StatusUpgradeRequired)
	}))
	defer listener.Close()
	_, err := connectWithVersions(t, listener, newVersionRange(4, 4))
	require.Equal(t, &clusterversion.MismatchError{Local: newVersionRange(4, 4), Peer: newVersionRange(3, 3)}, err)
}
