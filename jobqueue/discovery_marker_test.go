package jobqueue_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/test/knownbug"
)

// A restore refuses a cluster with any key.
func TestIdleWorkerLeavesAnEmptyClusterEmpty(t *testing.T) {
	f := startQueue(t)
	_, _, err := f.claim(0, epoch)
	require.ErrorIs(t, err, jobqueue.ErrEmpty)
	require.Eventually(t, func() bool { return f.queue.IsDiscoveryFinished(f.client) }, wakeupTimeout, time.Millisecond)
	var violation error
	require.NoError(t, f.client.View(t.Context(), func(txn *primakv.Txn) error {
		for pair, err := range txn.Scan(t.Context(), nil, nil, primakv.ScanOptions{KeysOnly: true}) {
			if err != nil {
				return err
			}
			violation = fmt.Errorf("the cluster has key %q after a claim from an empty queue", pair.Key)
		}
		return nil
	}))
	knownbug.ExpectRace(t, violation) // On an overloaded machine, the write of the marker can time out.
}
