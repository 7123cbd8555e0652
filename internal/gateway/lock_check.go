package gateway

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/keyspace"
)

const (
	// maxAwaitedLockAge is the age from which a lock is not expected to end soon.
	maxAwaitedLockAge = 500 * time.Millisecond
	lockPollInterval  = 20 * time.Millisecond
)

// lockFinder is implemented by client.Client.
type lockFinder interface {
	FindBlockingLock(ctx context.Context, shard keyspace.GroupID, startTS keyspace.Timestamp, access coordinator.KeyAccess) (*coordinator.Lock, error)
}

// checkLocks waits for the present locks on the keys of needs. It fails if one of them reaches maxAwaitedLockAge.
func checkLocks(ctx context.Context, cluster lockFinder, needs *callNeeds) error {
	checks, ctx := errgroup.WithContext(ctx)
	for shard, access := range needs.accessByShard {
		checks.Go(func() error {
			for start := time.Now(); ; time.Sleep(lockPollInterval) {
				elapsed := time.Since(start)
				switch lock, err := cluster.FindBlockingLock(ctx, shard, needs.startTS, *access); {
				case err != nil:
					return fmt.Errorf("%w: check the locks of shard %d: %v", coordinator.ErrUnavailable, shard, err) //nolint:errorlint // The cause says nothing of the outcome.
				case lock == nil, lock.Age < min(elapsed, maxAwaitedLockAge): // The earlier locks have ended.
					return nil
				case lock.Age >= maxAwaitedLockAge:
					return fmt.Errorf("%w: txn %v has locked a key of the call for %v, and the gateway has no memory for another call that waits",
						coordinator.ErrUnavailable, lock.Txn, lock.Age)
				}
			}
		})
	}
	return checks.Wait()
}
