// Package primakvtest helps to test programs that use PrimaKV: it starts a cluster inside the test
// process and imitates clients that crash in the middle of a commit.
package primakvtest

import (
	"context"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/abandon"
	"github.com/primakv/primakv/internal/coordinator"
)

// Phase is the point of a commit at which Abandon stops.
type Phase int

const (
	// AfterPartialPrewrite locks the keys on a random half of the transaction's shards, and on at
	// least one. The transaction aborts when its locks expire.
	AfterPartialPrewrite = Phase(coordinator.AfterPartialPrewrite)
	// AfterFullPrewrite locks all keys. The transaction aborts when its locks expire.
	AfterFullPrewrite = Phase(coordinator.AfterFullPrewrite)
	// AfterPrimaryCommit commits the transaction, but tells only the primary key's shard.
	AfterPrimaryCommit = Phase(coordinator.AfterPrimaryCommit)
)

// Abandon commits txn up to phase and then stops, as a crashed client would, which leaves the locks
// to the cluster. If the commit fails before phase, Abandon cleans up and returns what Commit would.
// After a successful Abandon, Commit and Rollback of txn send nothing.
func Abandon(ctx context.Context, txn *primakv.Txn, phase Phase) error {
	return abandon.CommitUntil(ctx, txn, coordinator.Phase(phase))
}
