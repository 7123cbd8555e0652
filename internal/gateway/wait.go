package gateway

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/internal/heaplimit"
	"github.com/primakv/primakv/internal/keyspace"
)

const (
	maxWatchCount      = 10_000 // One for each partition of a job queue's tenant.
	defaultWaitTimeout = 30 * time.Second
	// maxWaitTimeout leaves time for the response within transferTimeout.
	maxWaitTimeout = 50 * time.Second

	// A Wait counts as waitOverhead and requestCopyCount times its request. Each shard of each watch adds watchOverhead
	// and the bounds, which its leader stores.
	waitOverhead  = 32 << 10
	watchOverhead = 256
)

func (s service) Wait(ctx context.Context, request *api.WaitRequest) (*api.WaitResponse, error) {
	timeout := cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, defaultWaitTimeout)
	if timeout > maxWaitTimeout || len(request.Watches) > maxWatchCount {
		return nil, fmt.Errorf("wait is %w: %d watches for %v, the limits are %d and %v",
			coordinator.ErrTooLarge, len(request.Watches), timeout, maxWatchCount, maxWaitTimeout)
	}
	cluster, err := s.getClient()
	if err != nil {
		return nil, err
	}
	conditions, size := make([]coordinator.WatchCondition, len(request.Watches)), requestCopyCount*proto.Size(request)+waitOverhead
	for index, watch := range request.Watches {
		if conditions[index], err = convertWatch(ctx, cluster, watch); err != nil {
			return nil, fmt.Errorf("watches[%d]: %w", index, err)
		}
		keyRange := conditions[index].Range
		size += (watchOverhead + len(keyRange.Start) + len(keyRange.End)) * countShards(keyRange, cluster.ShardCount())
	}
	if int64(size) > s.budgets.waitsSize {
		return nil, fmt.Errorf("wait is %w: its watches need %d bytes on their shards, and --memory-limit allows %d; use fewer or shorter ranges, or a {tag}",
			coordinator.ErrTooLarge, size, s.budgets.waitsSize)
	}
	reservation := s.budgets.waits.NewReservation(nil)
	if !reservation.TryGrow(int64(size)) {
		return nil, fmt.Errorf("the gateway is %w: its calls of Wait exceed %d MiB", coordinator.ErrOverloaded, heaplimit.ScaleLimit(s.budgets.waitsSize)>>20)
	}
	defer reservation.Release()
	// Idle workers would otherwise exhaust the budget of the commits that wake them.
	getAdmission(ctx).release()

	index, err := cluster.WaitWithTimeout(ctx, conditions, timeout)
	if index == coordinator.NoCondition {
		return &api.WaitResponse{}, nil
	}
	return &api.WaitResponse{Fired: true, Index: uint32(index)}, err
}

func countShards(keyRange coordinator.KeyRange, shardCount int) int {
	if _, isOnOneShard := keyspace.LocateRange(keyRange.Start, keyRange.End, shardCount); isOnOneShard {
		return 1
	}
	return shardCount
}

func convertWatch(ctx context.Context, cluster *client.Client, watch *api.Watch) (coordinator.WatchCondition, error) {
	keyRange, err := selectRange(watch)
	condition := coordinator.WatchCondition{Range: keyRange, Now: watch.NowNs}
	if err != nil || watch.ChangedAfterTxn == "" {
		return condition, err
	}
	handle, err := parseTxnHandle(watch.ChangedAfterTxn)
	if err == nil && handle.id.LacksChecksum {
		err = newArgumentError("changed_after_txn has no checksum")
	}
	if err := cmp.Or(err, handle.checkSnapshot()); err != nil {
		return condition, err
	}
	// After a timestamp of another cluster, or ahead of the oracle, the watch would miss commits.
	condition.AfterTS = handle.id.StartTS
	return condition, cluster.CheckID(ctx, handle.id)
}
