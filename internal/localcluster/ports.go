package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/primakv/primakv/internal/subprocess"
)

// Reserved ports lie below the ephemeral port range, from which an outgoing connection could take
// the port of a node that is down. Depending on the system, that range starts at 16000 to 49152.
const (
	firstReservablePort = 10_000
	reservablePortCount = 6_000
)

// portReleaseTimeout is how long a resumed cluster waits for the killed nodes of its previous run
// to finish exiting. A process keeps its port until its sync returns, and a disk counts as hung only after 10 s.
const portReleaseTimeout = 10 * time.Second

// PortReservations holds TCP ports that no other PortReservations gets, in any process, even while
// nothing listens on them. The lock on a port is a UDP socket with the same number. The zero value
// is ready for use by one goroutine.
type PortReservations struct{ locks []io.Closer }

// Reserve returns count free loopback addresses in ascending order, which is also the order in which
// a new cluster assigns node IDs.
func (r *PortReservations) Reserve(count int) (addresses []string, err error) {
	start := rand.IntN(reservablePortCount) // A released port is rarely reserved again soon.
	for offset := 0; offset < reservablePortCount && len(addresses) < count; offset++ {
		address := formatLoopbackAddress(firstReservablePort + (start+offset)%reservablePortCount)
		if err = r.reserveAddress(address); err == nil {
			addresses = append(addresses, address)
		}
	}
	if len(addresses) < count {
		return nil, errors.Join(fmt.Errorf("found %d of %d free ports from port %d", len(addresses), count, firstReservablePort), err)
	}
	slices.Sort(addresses)
	return addresses, nil
}

func (r *PortReservations) reserveAddress(address string) error {
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	if err := checkPortIsFree(address); err != nil {
		return errors.Join(err, lock.Close())
	}
	r.locks = append(r.locks, lock)
	return nil
}

// Release ends all reservations.
func (r *PortReservations) Release() {
	for _, lock := range r.locks {
		lock.Close()
	}
	r.locks = nil
}

// listConsecutiveAddresses returns count loopback addresses from firstPort, if all are free now.
func listConsecutiveAddresses(firstPort, count int) ([]string, error) {
	if firstPort+count-1 > math.MaxUint16 {
		return nil, fmt.Errorf("%w: %d ports from %d exceed port %d", ErrInvalidConfig, count, firstPort, math.MaxUint16)
	}
	addresses := make([]string, count)
	for index := range addresses {
		addresses[index] = formatLoopbackAddress(firstPort + index)
		if err := checkPortIsFree(addresses[index]); err != nil {
			return nil, fmt.Errorf("%w; stop the process that uses the port, or choose another base port", err)
		}
	}
	return addresses, nil
}

func formatLoopbackAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func waitUntilPortsAreFree(ctx context.Context, nodes []nodeAddresses) error {
	ctx, cancel := context.WithTimeout(ctx, portReleaseTimeout)
	defer cancel()
	for index, node := range nodes {
		for err := checkPortIsFree(node.Listen); err != nil; err = checkPortIsFree(node.Listen) {
			select {
			case <-ctx.Done():
				return fmt.Errorf("resume node %d: %w; stop the process that uses the port", index+1, err)
			case <-time.After(20 * time.Millisecond):
			}
		}
	}
	return nil
}

// checkPortIsFree binds address but does not listen. A process that is being forked keeps a copy of
// the socket until its exec, and a copy that listened would make the next bind of address fail.
func checkPortIsFree(address string) error {
	resolved, err := net.ResolveTCPAddr("tcp4", address)
	if err != nil {
		return err
	}
	socket, err := subprocess.CreateTCPSocket()
	if err != nil {
		return fmt.Errorf("create a socket for %s: %w", address, err)
	}
	defer syscall.Close(socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return fmt.Errorf("set SO_REUSEADDR for %s: %w", address, err)
	}
	bound := &syscall.SockaddrInet4{Port: resolved.Port}
	copy(bound.Addr[:], resolved.IP.To4())
	if err := syscall.Bind(socket, bound); err != nil {
		return fmt.Errorf("bind %s: %w", address, err)
	}
	return nil
}
