package chaos

import (
	"context"
	"net/netip"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/transport"
	"github.com/primakv/primakv/test/dialfault"
)

const (
	nodeIP         = "127.0.0.1"
	unresponsiveIP = "127.0.0.2"
)

func connectWithSlowLookups(_ context.Context, r *run) error {
	delay := time.Duration(r.scaleCount(2500)) * time.Millisecond
	return r.writeFromNewClient(dialfault.Resolver{Delay: delay, IPs: []string{nodeIP}})
}

// connectPastDroppedSYNs gives each node a first address that drops SYNs.
func connectPastDroppedSYNs(_ context.Context, r *run) error {
	for _, endpoint := range r.Endpoints {
		stop, err := dialfault.DropSYNs(netip.AddrPortFrom(netip.MustParseAddr(unresponsiveIP), netip.MustParseAddrPort(endpoint).Port()))
		if err != nil {
			return err
		}
		defer stop()
	}
	return r.writeFromNewClient(dialfault.Resolver{IPs: []string{unresponsiveIP, nodeIP}})
}

// writeFromNewClient requires that the first transaction of a client with resolver commits on all shards.
func (r *run) writeFromNewClient(resolver transport.Resolver) error {
	ctx, cancel := context.WithTimeout(r.ctx, recoveryTimeout)
	defer cancel()
	defer r.raiseDuration("first_commit_ms", readClock())
	opened, err := client.Open(ctx, r.Endpoints, transport.PoolConfig{Resolver: resolver})
	if err != nil {
		return err
	}
	defer opened.Close()
	return session{(*primakv.Client)(opened), &r.history}.update(ctx, func(a *attempt) error { return a.appendToLists(r.listSentinels()...) })
}
