package jobqueue_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

func TestRecountSurvivesClosedClientOfAnotherCaller(t *testing.T) {
	clients := openTwoClients(t)
	f := fixture{T: t, client: clients[0]}.openQueue(jobqueue.Config{})
	f.enqueue(jobqueue.Job{})
	f.readCounts()
	holder := f.lockKey("{r0:" + tenant + "}")
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, clients[1].View(ctx, func(txn *primakv.Txn) error {
		_, err := f.queue.GetCounts(ctx, txn, tenant)
		return err
	}), context.DeadlineExceeded)
	require.NoError(t, clients[1].Close())

	require.NoError(t, holder.Rollback(t.Context()))
	counts, err := f.getCorrectedCounts()
	require.NoError(t, err)
	require.Equal(t, jobqueue.Counts{jobqueue.Ready: 1}, counts)
}
