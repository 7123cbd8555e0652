package localcluster

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

// portReleaseTimeout is how long a resumed cluster waits for the killed nodes of its previous run
// to finish exiting.
const portReleaseTimeout = 2 * time.Second

// findFreeAddresses returns count loopback addresses that are free now: consecutive ports from
// firstPort, or any ports if it is 0.
func findFreeAddresses(firstPort, count int) ([]string, error) {
	if firstPort+count-1 > math.MaxUint16 {
		return nil, fmt.Errorf("%w: %d ports from %d exceed port %d", ErrInvalidConfig, count, firstPort, math.MaxUint16)
	}
	addresses := make([]string, count)
	for index := range addresses {
		listener, err := listenOnPort(firstPort, index)
		if err != nil {
			return nil, fmt.Errorf("%w; stop the process that uses the port, or choose another base port", err)
		}
		// Every listener stays open until the return, so that the addresses differ.
		defer listener.Close()
		addresses[index] = listener.Addr().String()
	}
	if firstPort == 0 {
		slices.Sort(addresses) // A new cluster assigns node IDs in the order of the addresses.
	}
	return addresses, nil
}

// Free ports are tried in sequence, so that no two clusters of one process choose the same port
// before their nodes listen. The random start separates processes.
var (
	portSequenceStart = rand.IntN(math.MaxUint16)
	portSequenceIndex atomic.Int32
)

// listenOnPort listens on firstPort+index, or on a free port if firstPort is 0. That port is
// below the kernel's ephemeral range, where an outgoing connection could take it from a stopped node.
func listenOnPort(firstPort, index int) (listener net.Listener, err error) {
	const firstFreePort, freePortCount, maxAttemptCount = 10_000, 10_000, 100
	if firstPort != 0 {
		return net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", firstPort+index))
	}
	for range maxAttemptCount {
		if listener, err = listenOnPort(firstFreePort, (portSequenceStart+int(portSequenceIndex.Add(1)))%freePortCount); err == nil {
			break
		}
	}
	return listener, err
}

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

func checkPortIsFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
