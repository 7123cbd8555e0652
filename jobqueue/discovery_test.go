package jobqueue_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/jobqueue"
)

func startQueueWithExpiredDiscovery(t *testing.T) fixture {
	f := startQueue(t)
	require.Equal(t, jobqueue.Counts{}, f.readCounts())
	require.Eventually(t, func() bool { return f.queue.ExpireDiscovery(f.client) }, wakeupTimeout, time.Millisecond)
	return f
}

func TestCountsRepeatTheDiscovery(t *testing.T) {
	f := startQueueWithExpiredDiscovery(t)
	expected := jobqueue.Counts{jobqueue.Ready: int64(len(f.enqueueAsFirstVersion()))}
	require.Eventually(t, func() bool {
		counts, err := f.getCorrectedCounts()
		return err == nil && counts == expected
	}, wakeupTimeout, 10*time.Millisecond)
}

func TestCountsContinueWhileALockBlocksTheRepeatedDiscovery(t *testing.T) {
	const tenantCount = 100
	f := startQueueWithExpiredDiscovery(t)
	f.lockCounter("a")
	ctx, cancel := context.WithTimeout(t.Context(), wakeupTimeout)
	defer cancel()
	for index := range tenantCount {
		require.NoError(t, f.callGetStoredCounts(ctx, fmt.Sprint("tenant", index)))
	}
}
