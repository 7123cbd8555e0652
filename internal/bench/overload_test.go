package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

func TestBurstReplacesTheRateAfterTheWarmup(t *testing.T) {
	options := Options{Rate: 1000, BurstRate: 4000, BurstDuration: time.Second, Warmup: time.Second, Duration: 3 * time.Second}
	result := measureSimulated(t, options, func(*worker, time.Time) (sample, error) {
		return sample{operation: operationComplete}, nil
	})
	for index, expected := range []float64{1000, 1000, 4000, 4000, 1000, 1000, 1000, 1000} {
		require.InEpsilon(t, expected, result.Series[index].TxnPerSecond, 0.01)
	}
	require.InEpsilon(t, 2000, result.CompletedJobsPerSecond, 0.01)
	require.ErrorContains(t, Options{BurstRate: 1, BurstDuration: time.Second}.Validate(), "a burst needs --rate")
}

func TestWorkerRepeatsAFailedCompletionUntilItsLeaseExpires(t *testing.T) {
	now := time.Unix(1000, 0)
	for _, test := range []struct {
		cause         error
		remainingTime time.Duration
		expected      taskKind
	}{
		{primakv.ErrOverloaded, time.Second, taskComplete},
		{primakv.ErrOverloaded, 0, taskStallCheck},
		{nil, time.Second, taskStallCheck}, // The worker has crashed.
		{jobqueue.ErrLeaseLost, time.Second, taskEnqueue},
	} {
		stripe := new(jobQueueStripe)
		new(jobQueueRun).scheduleRecovery(stripe, task{kind: taskComplete, time: now.Add(test.remainingTime).UnixNano()}, test.cause, now)
		require.Equal(t, test.expected, stripe.takeTask(now.Add(time.Hour)).kind)
		require.Equal(t, taskEnqueue, stripe.takeTask(now.Add(time.Hour)).kind)
	}
}
