// Package abandon imitates a client that crashes in the middle of a commit. It is separate from
// primakvtest so that the primakv executable does not link package testing.
package abandon

import (
	"context"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
)

// CommitUntil implements primakvtest.Abandon.
func CommitUntil(ctx context.Context, txn *primakv.Txn, phase coordinator.Phase) error {
	(*client.Txn)(txn).AbandonNextCommit(phase)
	return txn.Commit(ctx)
}
