package jobqueue

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// expiredContext has expired, but has not cancelled its children yet.
type expiredContext struct{ context.Context }

func (expiredContext) Err() error { return context.DeadlineExceeded }

func TestWaitReportsADeadlineThatCoincidesWithARestartOfItsWatch(t *testing.T) {
	queue, client := startQueueWithJobs(t, time.Hour, 1)
	errs := make(chan error, 1)
	go func() {
		_, err := queue.waitForJob(expiredContext{context.Background()}, client, "idle")
		errs <- err
	}()
	catalog := &queue.getCluster(client).catalog
	require.Eventually(t, func() bool {
		catalog.RaiseCount("other", catalog.GetCount("other")+1)
		return len(errs) > 0
	}, time.Minute, time.Millisecond)
	require.ErrorIs(t, <-errs, context.DeadlineExceeded)
}
