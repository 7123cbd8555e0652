package gateway

import (
	"context"
	"fmt"
	"iter"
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
	ShardCount() int
	FindBlockingLock(ctx context.Context, shard keyspace.GroupID, startTS keyspace.Timestamp, keys [][]byte) (*coordinator.Lock, error)
}

// checkLocks waits for the present locks on keys, which the transaction startTS writes. It refuses the commit of that
// transaction, which has sent nothing yet, if one of them reaches maxAwaitedLockAge.
func checkLocks(ctx context.Context, cluster lockFinder, startTS keyspace.Timestamp, keys iter.Seq[[]byte]) error {
	keysByShard := map[keyspace.GroupID][][]byte{}
	for key := range keys {
		shard := keyspace.LocateKey(key, cluster.ShardCount())
		keysByShard[shard] = append(keysByShard[shard], key)
	}
	checks, ctx := errgroup.WithContext(ctx)
	for shard, shardKeys := range keysByShard {
		checks.Go(func() error {
			for start := time.Now(); ; time.Sleep(lockPollInterval) {
				elapsed := time.Since(start)
				switch lock, err := cluster.FindBlockingLock(ctx, shard, startTS, shardKeys); {
				case err != nil:
					return fmt.Errorf("%w: check the locks of shard %d: %v", coordinator.ErrUnavailable, shard, err) //nolint:errorlint // The cause says nothing of the outcome.
				case lock == nil, lock.Age < min(elapsed, maxAwaitedLockAge): // The earlier locks have ended.
					return nil
				case lock.Age >= maxAwaitedLockAge:
					return fmt.Errorf("%w: txn %v has locked a key of the commit for %v, and the gateway has no memory for another commit that waits",
						coordinator.ErrUnavailable, lock.Txn, lock.Age)
				}
			}
		})
	}
	return checks.Wait()
}
