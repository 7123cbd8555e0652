package server

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/gateway"
)

func TestConnectionsAreLimitedByTheMemoryLimit(t *testing.T) {
	config := newConfig(t)
	config.MemoryLimit = 8 * memoryPerConnection
	listener, address, err := listen(config)
	require.NoError(t, err)
	defer listener.Close()
	var sockets []net.Conn
	for range 9 {
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer socket.Close()
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()
		sockets = append(sockets, socket)
	}
	require.NoError(t, sockets[0].SetReadDeadline(time.Now().Add(30*time.Second)))
	_, err = sockets[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestGatewayServesWithoutARouteToItsAdvertisedAddress(t *testing.T) {
	config := newConfig(t)
	node, err := Start(config)
	require.NoError(t, err)
	client := admin.Dial([]string{node.Address()}, nil)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.NoError(t, client.Init(ctx, 1, 2))
	require.NoError(t, client.WaitUntilReady(ctx))

	// The advertised port refuses connections from here on, as a NAT without hairpinning does for the node itself.
	free, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config.Advertise, config.Listen = node.Address(), free.Addr().String()
	require.NoError(t, node.Close())
	require.NoError(t, free.Close())
	node, err = Start(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, node.Close()) }()

	response, err := http.Post("http://"+config.Listen+gateway.Path+"Read", "application/json", strings.NewReader(`{"keys": ["key"]}`))
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s", content)
}
