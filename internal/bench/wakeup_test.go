package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/primakvtest"
)

func TestWakeupAndBatchWorkloads(t *testing.T) {
	client := primakvtest.StartCluster(t)
	wakeup, err := RunWakeup(t.Context(), client, Options{Workers: 20, Tenants: 5, Rate: 20, Duration: 2 * time.Second})
	require.NoError(t, err)
	batch, err := RunBatch(t.Context(), client, Options{Workers: 2, BatchSize: 10, Duration: 2 * time.Second})
	require.NoError(t, err)
	for _, result := range []Result{wakeup, batch} {
		require.NoError(t, result.Err(), result.ViolationDetails)
		require.Zero(t, result.Failed)
		require.Positive(t, result.Mix["claim"])
	}
}

func TestBatchVerificationDetectsWrongOrder(t *testing.T) {
	var claimed []jobqueue.ClaimedJob
	for _, id := range []jobqueue.ID{{1}, {3}} {
		claimed = append(claimed, jobqueue.ClaimedJob{Job: jobqueue.Job{ID: id, Payload: getPayload(id)}})
	}
	remaining, err := removeClaimed([]jobqueue.ID{{1}, {2}, {3}}, claimed)
	require.NoError(t, err)
	require.Equal(t, []jobqueue.ID{{2}}, remaining)
	_, err = removeClaimed([]jobqueue.ID{{3}, {1}}, claimed)
	require.ErrorIs(t, err, jobqueue.ErrCorrupt)
}
