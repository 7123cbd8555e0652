package blackbox

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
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
	findSocket := sync.OnceValue(func() string {
		socket, err := findDialerSocket(inbound)
		if err != nil {
			n.t.Errorf("a partition misses a connection: %v", err)
		}
		return socket
	})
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

// separates reports whether the result of findSocket belongs to a node on the other side than target.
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
