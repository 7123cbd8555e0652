// Package dialfault makes the lookup of a name slow, and an address on the local host unresponsive.
package dialfault

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/primakv/primakv/internal/subprocess"
)

// Resolver resolves every name to IPs after Delay.
type Resolver struct {
	Delay time.Duration
	IPs   []string
}

// LookupHost implements transport.Resolver.
func (r Resolver) LookupHost(ctx context.Context, _ string) ([]string, error) {
	select {
	case <-time.After(r.Delay):
		return slices.Clone(r.IPs), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// DropSYNs listens on the IPv4 address with a full accept queue, so that Linux drops further SYNs until stop is called.
func DropSYNs(address netip.AddrPort) (stop func(), err error) {
	descriptor, err := subprocess.CreateTCPSocket()
	if err != nil {
		return nil, err
	}
	stop = func() { _ = syscall.Close(descriptor) }
	if err := fillAcceptQueue(descriptor, address); err != nil {
		stop()
		return nil, fmt.Errorf("drop SYNs to %v: %w", address, err)
	}
	return stop, nil
}

func fillAcceptQueue(descriptor int, address netip.AddrPort) error {
	if err := syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}); err != nil {
		return err
	}
	if err := syscall.Listen(descriptor, 0); err != nil {
		return err
	}
	for range 2 {
		queued, err := net.DialTimeout("tcp", address.String(), time.Second)
		if os.IsTimeout(err) {
			return nil
		}
		if err != nil {
			return err
		}
		queued.Close() // It stays in the queue.
	}
	return errors.New("an accept queue of length 0 took 2 connections")
}
