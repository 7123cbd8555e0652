package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadBehindALockIsReportedOnce(t *testing.T) {
	h := newBudgetHarness(t)
	require.Contains(t, h.sendPut(holderStartTS, 1)[0], "prepared")
	require.Empty(t, h.sendLockedRead("waiter", 0))
	h.loop.Advance(lockWaitReportDelay - 1)
	require.Empty(t, h.lockWaitLabels)
	h.loop.Advance(4 * lockWaitReportDelay)
	require.Equal(t, []string{"waiter"}, h.lockWaitLabels)
	require.Contains(t, h.sendAbort(holderStartTS), "waiter: absent")
}
