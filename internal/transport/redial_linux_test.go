package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/dialfault"
)

func TestRedialStartsWithTheNextAddressOfAName(t *testing.T) {
	t.Parallel()
	server, client := startServer(t, nil, "", echoKeys), startClient(t, nil, nil)
	_, port, err := net.SplitHostPort(server.address)
	require.NoError(t, err)
	second, err := net.Listen("tcp", "127.0.0.2:"+port)
	require.NoError(t, err)
	defer second.Close()
	accepted := make(chan net.Conn, 1)
	go func() {
		if socket, err := second.Accept(); err == nil {
			accepted <- socket
		}
	}()
	address := "nodes.test:" + port
	client.config.Resolver = dialfault.Resolver{IPs: []string{"127.0.0.1", "127.0.0.2"}}
	require.Nil(t, client.call(t, address, newRead(1, nil)).Error)

	client.Redial(address)
	require.ErrorIs(t, receive(t, client.disconnects), errRedial)
	client.SendRequest(address, newRead(2, nil))
	require.NoError(t, receive(t, accepted).Close())
}
