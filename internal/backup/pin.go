package backup

import (
	"context"
	"time"

	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/keyspace"
)

// holdSnapshot keeps the snapshot at ts until release is called, also while the cluster is unreachable for up to timeout.
func holdSnapshot(ctx context.Context, cluster *client.Client, ts keyspace.Timestamp, timeout time.Duration) (release func(), err error) {
	pin := cluster.NewReplicatedPin(ts, timeout)
	if err := retryTransient(ctx, timeout, pin.Set); err != nil {
		return nil, err
	}
	return pin.StartRenewals(ctx), nil
}
