package jobqueue

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/primakvtest"
)

// stalledClient fails its first Update as a process does whose pause outlasted its snapshot.
type stalledClient struct {
	*primakv.Client
	hasStalled bool
}

func (c *stalledClient) Update(ctx context.Context, body func(*primakv.Txn) error, options ...primakv.TxnOption) error {
	if !c.hasStalled {
		c.hasStalled = true
		return primakv.ErrTxnTooOld
	}
	return c.Client.Update(ctx, body, options...)
}

func TestClaimIsRerunAfterItsSnapshotExpired(t *testing.T) {
	client := primakvtest.StartCluster(t)
	queue, err := New(Config{LeaseDuration: time.Second})
	require.NoError(t, err)
	job := Job{ID: NewID(), Tenant: "tenant"}
	require.NoError(t, client.Update(t.Context(), func(txn *primakv.Txn) error {
		_, err := queue.Enqueue(t.Context(), txn, job)
		return err
	}))
	_, err = queue.waitForJob(t.Context(), client, job.Tenant)
	require.NoError(t, err)

	claimed, err := queue.commitClaim(t.Context(), &stalledClient{Client: client}, job.Tenant, 0, 1)
	require.NoError(t, err)
	require.Len(t, claimed, 1)
}
