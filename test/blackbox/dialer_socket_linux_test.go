package blackbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/vishvananda/netlink/nl"

	"github.com/primakv/primakv/internal/subprocess"
)

// socketQuery is struct inet_diag_req_v2 of sock_diag(7). Its ports and addresses are big-endian.
type socketQuery struct {
	family, protocol            uint8
	_                           [6]byte // The extensions, and the states of a dump.
	sourcePort, destinationPort uint16
	source, destination         [16]byte
	_                           uint32 // The interface.
	cookie                      [2]uint32
}

// inodeOffset is the offset of idiag_inode in struct inet_diag_msg.
const inodeOffset = 68

// findDialerSocket returns the link target, in /proc/PID/fd, of the other end of an IPv4 connection, or "" if that end is closed.
// netlink.SocketGet is unsuitable: it requests a dump, which includes every socket of the machine that is merely bound.
func findDialerSocket(connection net.Conn) (string, error) {
	source, destination := connection.RemoteAddr().(*net.TCPAddr).AddrPort(), connection.LocalAddr().(*net.TCPAddr).AddrPort()
	query := socketQuery{
		family: syscall.AF_INET, protocol: syscall.IPPROTO_TCP, sourcePort: source.Port(), destinationPort: destination.Port(),
		cookie: [2]uint32{nl.TCPDIAG_NOCOOKIE, nl.TCPDIAG_NOCOOKIE},
	}
	copy(query.source[:], source.Addr().Unmap().AsSlice())
	copy(query.destination[:], destination.Addr().Unmap().AsSlice())
	payload, err := binary.Append(nil, binary.BigEndian, query)
	if err != nil {
		return "", err
	}
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.AddRawData(payload)
	messages, err := request.Execute(syscall.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	if errors.Is(err, syscall.ENOENT) {
		return "", nil
	}
	if err != nil {
		return "", fmt.Errorf("find the socket from %v to %v: %w", source, destination, err)
	}
	return fmt.Sprintf("socket:[%d]", binary.NativeEndian.Uint32(messages[0][inodeOffset:])), nil
}

func TestDialerSocketIsFoundBesideBoundSockets(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	requireNoError(t, err)
	defer accepted.Close()
	file, err := dialed.(*net.TCPConn).File()
	requireNoError(t, err)
	defer file.Close()
	expected, err := os.Readlink(fmt.Sprintf("/proc/self/fd/%d", file.Fd()))
	requireNoError(t, err)
	for boundCount := range 3 {
		if found, err := findDialerSocket(accepted); found != expected || err != nil {
			t.Errorf("beside %d bound sockets, the result is %q and %v, expected %q", boundCount, found, err, expected)
		}
		descriptor, err := subprocess.CreateTCPSocket()
		requireNoError(t, err)
		defer syscall.Close(descriptor)
		requireNoError(t, syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	}
}
