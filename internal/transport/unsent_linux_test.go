package transport

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAcceptedConnectionBuffersLittleForASlowReader(t *testing.T) {
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	listener := NewConnectionLimiter(func() int { return 16 }).WrapListener(tcp)
	defer listener.Close()
	reader, err := net.DialTCP("tcp", nil, tcp.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, reader.SetReadBuffer(64<<10))
	writer, err := listener.Accept()
	require.NoError(t, err)
	defer writer.Close()

	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(500*time.Millisecond)))
	writtenSize, err := writer.Write(make([]byte, 16<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Less(t, writtenSize, 512<<10, "a write resumes only after a third of the buffered bytes have left")
}
