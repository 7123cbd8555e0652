package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

const (
	pinRenewalInterval = time.Second
	// pinReleaseTimeout is short because a pin that is not released expires.
	pinReleaseTimeout = time.Second
	// maxGracePeriod is the most that the metadata group grants by default.
	maxGracePeriod = time.Hour
)

// ReplicatedPin keeps a snapshot. Unlike a transaction's pin, it has no age limit.
type ReplicatedPin struct {
	client      *Client
	id          uint64
	ts          keyspace.Timestamp
	gracePeriod time.Duration
	wasSent     bool
}

// NewReplicatedPin returns a pin of ts that is not set yet. It lasts while the cluster is unreachable for up to gracePeriod.
func (c *Client) NewReplicatedPin(ts keyspace.Timestamp, gracePeriod time.Duration) *ReplicatedPin {
	return &ReplicatedPin{client: c, id: rand.Uint64(), ts: ts, gracePeriod: min(max(gracePeriod, time.Millisecond), maxGracePeriod)}
}

// Set returns once the metadata group has the pin. It must not follow StartRenewals.
func (p *ReplicatedPin) Set(ctx context.Context) error { return p.sendRequest(ctx, false) }

func (p *ReplicatedPin) sendRequest(ctx context.Context, isReleased bool) error {
	p.wasSent = true
	return p.client.SetPin(ctx, &wire.PinRequest{ClientId: p.id, StartTs: p.ts, GracePeriodMs: uint32(p.gracePeriod.Milliseconds()), Release: isReleased})
}

// StartRenewals sets the pin after each pinRenewalInterval, until release is called.
func (p *ReplicatedPin) StartRenewals(ctx context.Context) (release func()) {
	renewalCtx, stopRenewals := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for {
			select {
			case <-renewalCtx.Done():
				return
			case <-time.After(pinRenewalInterval):
				_ = p.Set(renewalCtx) // If the pin expires, the next read reports it.
			}
		}
	})
	return func() {
		stopRenewals()
		if renewer.Wait(); p.wasSent {
			releaseCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pinReleaseTimeout)
			defer cancel()
			_ = p.sendRequest(releaseCtx, true)
		}
	}
}
