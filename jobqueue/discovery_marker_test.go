package jobqueue_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

func (f fixture) hasDiscoveryMarker() bool {
	return f.client.View(f.Context(), func(txn *primakv.Txn) error {
		_, err := txn.Get(f.Context(), []byte(f.prefix+"v{p}"))
		return err
	}) == nil
}

func TestDiscoveryMarkerFollowsTheFirstJob(t *testing.T) {
	for name, useQueue := range map[string]func(fixture){
		"claim": func(f fixture) {
			_, _, err := f.claim(0, epoch)
			require.NoError(f, err)
		},
		"counts": func(f fixture) { f.readCounts() },
		"counts of another tenant by a new Queue": func(f fixture) {
			require.NoError(f, f.openQueue(jobqueue.Config{Prefix: f.prefix}).callGetStoredCounts(f.Context(), "other"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startQueue(t)
			_, _, err := f.claim(0, epoch)
			require.ErrorIs(t, err, jobqueue.ErrEmpty)
			require.Equal(t, jobqueue.Counts{}, f.readCounts())
			require.Eventually(t, func() bool { return f.queue.IsDiscoveryFinished(f.client) }, wakeupTimeout, time.Millisecond)
			f.requireKeyCount(0)

			f.enqueue(jobqueue.Job{})
			f.requireKeyCount(3) // The scan waits for the locks of the enqueue.
			useQueue(f)
			require.Eventually(t, f.hasDiscoveryMarker, wakeupTimeout, 10*time.Millisecond)
		})
	}
}

func (f fixture) requireKeyCount(expectedCount int) {
	var keys []string
	require.NoError(f, f.client.View(f.Context(), func(txn *primakv.Txn) error {
		keys = nil
		for pair, err := range txn.Scan(f.Context(), nil, nil, primakv.ScanOptions{KeysOnly: true}) {
			if err != nil {
				return err
			}
			keys = append(keys, string(pair.Key))
		}
		return nil
	}))
	require.Len(f, keys, expectedCount)
}
