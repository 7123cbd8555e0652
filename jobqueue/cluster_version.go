package jobqueue

import (
	"context"

	"github.com/primakv/primakv"
	internalclient "github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/coordinator"
)

// Until a cluster is finalized at version 6, Go programs of version 5 share its queues, and a
// rollback leaves only those. They ignore limits, timers and claim records, and cannot read a
// record with a receipt or a cancellation. So none of these is written before then.

// requireVersion6 fails with primakv.ErrUpgradeNotFinalized if client may not use feature yet.
func requireVersion6(ctx context.Context, client *primakv.Client, feature string) error {
	return (*internalclient.Client)(client).RequireClusterVersion(ctx, clusterversion.Version6, feature)
}

// waitForVersionCheck is requireVersion6 for a caller that lasts through outages.
func waitForVersionCheck(ctx context.Context, client *primakv.Client, feature string) error {
	for {
		err := requireVersion6(ctx, client, feature)
		if !coordinator.IsRetryable(err) || ctx.Err() != nil {
			return err
		}
		sleepUnlessDone(ctx, repeatDelay)
	}
}

// mayWriteTimer is false if the version of the cluster of txn is unknown. A job without a timer
// expires when a claim reaches it.
func mayWriteTimer(txn Txn) bool {
	target := getClientTxn(txn)
	return target != nil && target.GetClient().GetClusterVersion() >= clusterversion.Version6
}
