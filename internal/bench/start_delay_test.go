package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Ten workers serve 1,000 of the 4,000 transactions per second.
func TestOpenLoopWithMaxStartDelayFollowsASlowerStore(t *testing.T) {
	var progress strings.Builder
	options := Options{Rate: 4000, Workers: 10, MaxStartDelay: 2 * time.Second, Progress: &progress}
	result := measureSimulated(t, options, newSleepingStep(10*time.Millisecond))
	require.Zero(t, result.Failed)
	require.InEpsilon(t, 1000, result.TxnPerSecond, 0.01)
	require.InEpsilon(t, 2000, result.MaxMilliseconds, 0.03)
	require.Regexp(t, `skipped 2\d{4} transactions that could not start within 2s`, progress.String())
}

func TestMaxStartDelayHidesNoOutage(t *testing.T) {
	measureOutage := func(duration time.Duration) Result {
		var end time.Time
		options := Options{Rate: 1000, Workers: 1, MaxStartDelay: 2 * time.Second}
		return measureSimulated(t, options, func(w *worker, now time.Time) (sample, error) {
			if end.IsZero() {
				end = now.Add(duration)
			}
			select {
			case <-time.After(end.Sub(now)):
				return sample{operation: operationClaim}, nil
			case <-w.ctx.Done():
				return sample{operation: operationFailed}, nil
			}
		})
	}
	result := measureOutage(1500 * time.Millisecond)
	require.EqualValues(t, 10_000, result.Acknowledged)
	require.InEpsilon(t, 1400, result.P99Milliseconds, 0.03)
	require.Positive(t, measureOutage(2*DefaultTimeout).Failed)
}
