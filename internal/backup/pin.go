package backup

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/primakv/primakv/internal/client"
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

// holdSnapshot keeps the snapshot at ts until release is called. Unlike a transaction's pin, this one
// has no age limit, and lasts while the cluster is unreachable for up to timeout.
func holdSnapshot(ctx context.Context, cluster *client.Client, ts keyspace.Timestamp, timeout time.Duration) (release func(), err error) {
	clientID, gracePeriod := rand.Uint64(), min(max(timeout, time.Millisecond), maxGracePeriod)
	setPin := func(ctx context.Context, isReleased bool) error {
		return cluster.SetPin(ctx, &wire.PinRequest{ClientId: clientID, StartTs: ts, GracePeriodMs: uint32(gracePeriod.Milliseconds()), Release: isReleased})
	}
	if err := retryTransient(ctx, timeout, func(ctx context.Context) error { return setPin(ctx, false) }); err != nil {
		return nil, err
	}
	renewalCtx, stopRenewals := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for {
			select {
			case <-renewalCtx.Done():
				return
			case <-time.After(pinRenewalInterval):
				_ = setPin(renewalCtx, false) // If the pin expires, the next read reports it.
			}
		}
	})
	return func() {
		stopRenewals()
		renewer.Wait()
		releaseCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pinReleaseTimeout)
		defer cancel()
		_ = setPin(releaseCtx, true)
	}, nil
}
