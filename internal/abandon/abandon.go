// Package abandon imitates a client that crashes in the middle of a commit. It is separate from
// primakvtest so that the primakv executable does not link package testing.
package abandon

import (
	"context"
	"errors"
	"fmt"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/coordinator"
)

// CommitUntil implements primakvtest.Abandon.
func CommitUntil(ctx context.Context, txn *primakv.Txn, phase coordinator.Phase) error {
	err := (*client.Txn)(txn).Abandon(ctx, phase)
	if unknown, ok := errors.AsType[*coordinator.OutcomeUnknownError](err); ok {
		return fmt.Errorf("%w: %w", &primakv.OutcomeUnknownError{ID: primakv.TxnID(unknown.ID)}, unknown.Cause)
	}
	return err
}
