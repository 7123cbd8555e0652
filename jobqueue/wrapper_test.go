package jobqueue_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/primakvtest"
)

// lockingTxn holds its mutex during Add and Commit.
type lockingTxn struct {
	*primakv.Txn
	mutex     sync.Mutex
	beforeAdd func()
}

func (t *lockingTxn) Add(key []byte, delta int64) error {
	t.beforeAdd()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.Txn.Add(key, delta)
}

func (t *lockingTxn) startCommit(ctx context.Context, result chan<- error) {
	t.mutex.Lock()
	go func() {
		defer t.mutex.Unlock()
		result <- t.Commit(ctx)
	}()
}

func TestCommitUnderTheMutexOfAWrapperDoesNotDeadlock(t *testing.T) {
	f := fixture{T: t, client: primakvtest.StartCluster(t)}.openQueue(jobqueue.Config{})
	txn, err := f.client.Begin(t.Context())
	require.NoError(t, err)
	wrapper, results := &lockingTxn{Txn: txn}, make(chan error, 2)
	wrapper.beforeAdd = func() { wrapper.startCommit(t.Context(), results) }
	go func() {
		_, err := f.queue.Enqueue(t.Context(), wrapper, jobqueue.Job{ID: jobqueue.NewID(), Tenant: tenant})
		results <- err
	}()
	for range cap(results) {
		select {
		case err := <-results:
			require.ErrorIs(t, err, primakv.ErrTxnAborted)
		case <-time.After(wakeupTimeout):
			require.FailNow(t, "Commit and Enqueue wait for each other")
		}
	}
	require.Empty(t, f.listJobs())
}
