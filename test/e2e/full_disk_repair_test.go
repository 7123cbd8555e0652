package e2e

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
)

// No worker has run, so the queue has no marker of its layout.
func TestRepairOfAConsistentQueueNeedsNoDiskSpace(t *testing.T) {
	t.Parallel()
	f := startReserveFixture(t, 1<<30)
	q := openFullDiskQueue(t, []string{f.address})
	require.NoError(t, q.enqueueJob(1))
	f.disk.SetCapacity(48 << 20)
	waitUntil(t, "an enqueue is refused", func() bool { return errors.Is(q.enqueueJob(1), primakv.ErrDiskFull) })
	require.NoError(t, q.queue.Migrate(t.Context(), q.client))
	require.NoError(t, q.queue.Repair(t.Context(), q.client))
	require.NoError(t, q.processJob())
}
