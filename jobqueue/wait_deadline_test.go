package jobqueue_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/jobqueue"
)

// expiringContext has expired once a worker of queue waits, but has not cancelled its children yet.
type expiringContext struct {
	context.Context
	queue *jobqueue.Queue
}

func (c expiringContext) Err() error {
	if c.queue.CountWaitingWorkers() > 0 {
		return context.DeadlineExceeded
	}
	return nil
}

func TestWaitReportsADeadlineThatCoincidesWithARestartOfItsWatch(t *testing.T) {
	f := startQueue(t)
	errs := make(chan error, 1)
	go func() {
		_, err := f.queue.WaitAndClaim(expiringContext{context.Background(), f.queue}, f.client, tenant, 1)
		errs <- err
	}()
	require.Eventually(t, func() bool {
		f.queue.RaiseCachedCount("other")
		return len(errs) > 0
	}, wakeupTimeout, time.Millisecond)
	require.ErrorIs(t, <-errs, context.DeadlineExceeded)
}
