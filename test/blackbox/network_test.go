package blackbox

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// network has a TCP proxy at each node's advertised address, and can partition the nodes. A process
// on neither side, such as a command, reaches every node. It needs Linux, where /proc names the process that dialed.
type network struct {
	t         *testing.T
	partition atomic.Pointer[partition]
	sockets   socketTable
}

func newNetwork(t *testing.T) *network {
	if runtime.GOOS != "linux" {
		t.Skip("partitions need /proc")
	}
	return &network{t: t}
}

// partition maps the process ID of each node to its side. Traffic between sides waits until it ends.
type partition struct {
	sideByPID  map[int]bool
	sideByNode map[*node]bool
	ended      chan struct{}
}

// isolateNodes separates nodes from the other members until the returned function is called.
func (n *network) isolateNodes(nodes, members []*node) (heal func()) {
	p := &partition{map[int]bool{}, map[*node]bool{}, make(chan struct{})}
	for _, member := range members {
		side := slices.Contains(nodes, member)
		p.sideByPID[member.command.Process.Pid], p.sideByNode[member] = side, side
	}
	return n.startPartition(p)
}

func (n *network) startPartition(p *partition) (heal func()) {
	n.partition.Store(p)
	return func() {
		n.partition.Store(nil)
		close(p.ended)
	}
}

// startProxy forwards the connections to target.address to target.listenAddress.
func (n *network) startProxy(target *node) {
	listener, err := net.Listen("tcp", target.address)
	requireNoError(n.t, err)
	n.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go n.forwardConnection(connection, target)
		}
	}()
}

func (n *network) forwardConnection(inbound net.Conn, target *node) {
	defer inbound.Close()
	outbound, err := net.DialTimeout("tcp", target.listenAddress, time.Second)
	if err != nil {
		return
	}
	defer outbound.Close()
	openTime := time.Now()
	findSocket := sync.OnceValue(func() string { return n.sockets.findDialerSocket(inbound, openTime) })
	done := make(chan struct{}, 2)
	forward := func(destination, source net.Conn) {
		defer func() { done <- struct{}{} }()
		var checked *partition
		for buffer := make([]byte, 64<<10); ; {
			size, err := source.Read(buffer)
			if p := n.partition.Load(); p != nil && p != checked {
				if checked = p; p.separates(findSocket, target) {
					<-p.ended
				}
			}
			if _, writeErr := destination.Write(buffer[:size]); err != nil || writeErr != nil {
				return
			}
		}
	}
	go forward(outbound, inbound)
	go forward(inbound, outbound)
	<-done
}

// separates reports whether the result of findSocket belongs to a node on the other side than target. That call
// can take seconds on a machine with many sockets, so it is omitted if no process is on the other side.
func (p *partition) separates(findSocket func() string, target *node) bool {
	for pid, side := range p.sideByPID {
		if targetSide, isMember := p.sideByNode[target]; !isMember || side == targetSide {
			continue
		}
		socket := findSocket()
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // The pattern is valid.
		for _, path := range paths {
			if link, err := os.Readlink(path); err == nil && link == socket {
				return true
			}
		}
	}
	return false
}

// socketTable is a copy of /proc/net/tcp that all connections share. A read lists every socket of the
// machine, so one read per connection would occupy the CPUs for seconds.
type socketTable struct {
	mutex    sync.Mutex
	content  string
	readTime time.Time // The start of the read of content.
}

// findDialerSocket returns the link target, in /proc/PID/fd, of the other end of connection, which
// was open at openTime. It returns "" if that end is closed.
func (s *socketTable) findDialerSocket(connection net.Conn, openTime time.Time) string {
	formatAddress := func(address net.Addr) string {
		tcp := address.(*net.TCPAddr)
		return fmt.Sprintf("%08X:%04X", binary.NativeEndian.Uint32(tcp.IP.To4()), tcp.Port)
	}
	_, rest, isFound := strings.Cut(s.readAfter(openTime), formatAddress(connection.RemoteAddr())+" "+formatAddress(connection.LocalAddr()))
	if !isFound {
		return ""
	}
	const inodeIndex = 6 // Among the fields after the addresses.
	line, _, _ := strings.Cut(rest, "\n")
	return "socket:[" + strings.Fields(line)[inodeIndex] + "]"
}

// readAfter returns the result of a read that started after earliest.
func (s *socketTable) readAfter(earliest time.Time) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.readTime.After(earliest) {
		s.readTime = time.Now()
		content, _ := os.ReadFile("/proc/net/tcp") // TestOracleFaultHistory fails if no partition takes effect.
		s.content = string(content)
	}
	return s.content
}
