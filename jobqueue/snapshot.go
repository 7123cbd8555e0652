package jobqueue

import (
	"context"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/client"
)

// runLongView is View without the limit on the age of its snapshot. The transaction's own pin
// covers the time until the first renewal, so a short view costs no request.
func runLongView(ctx context.Context, cluster *primakv.Client, read func(*primakv.Txn) error) error {
	return cluster.View(ctx, func(txn *primakv.Txn) error {
		if startTS := txn.ID().StartTS; startTS != 0 { // Otherwise each read reports the failure.
			release := (*client.Client)(cluster).NewReplicatedPin(startTS, 0).StartRenewals(ctx)
			defer release()
		}
		return read(txn)
	})
}
