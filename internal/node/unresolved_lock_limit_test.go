package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/test/knownbug"
)

// isSecondaryKeyScanned reports whether a SkipLocked scan returns the key of shard 2.
func (c *settlementCluster) isSecondaryKeyScanned() bool { return c.scanSecondaryKey(c.beginTxn()) }

// scanSecondaryKey is isSecondaryKeyScanned in txn.
func (c *settlementCluster) scanSecondaryKey(txn *coordinator.Txn) bool {
	key := c.findKey(2)
	scan, err := txn.NewScan(coordinator.KeyRange{Start: key, End: append(key[:len(key):len(key)], 0)}, coordinator.ScanOptions{SkipLocked: true})
	require.NoError(c.t, err)
	for {
		_, progress, err := scan.Next()
		require.NoError(c.t, err)
		if progress != coordinator.NeedsFetch {
			return progress == coordinator.HasItem
		}
		require.NoError(c.t, c.awaitResult(func(done func(error)) { scan.Fetch(done) }))
	}
}

// See journal/bug-expired-lock-behind-a-partition.md.
func TestSkipLockedScanPassesNoExpiredLockWithoutALinkBetweenItsShards(t *testing.T) {
	c := startSettlementCluster(t)
	txn := c.beginTxn()
	c.putKeys(txn, 2)
	require.NoError(t, c.awaitResult(func(done func(error)) { txn.Commit(done) }))
	c.prepareAndPartition(5 * time.Second)
	_, err := c.readKey(c.beginTxn(), 1)
	require.NoError(t, err, "the primary lock has expired")
	violation := errors.New("each scan of one minute has skipped the key of the expired lock")
	for range 6 {
		if c.scheduler.Advance(10 * time.Second); c.isSecondaryKeyScanned() {
			violation = nil
			break
		}
	}
	knownbug.Expect(t, violation)

	c.isPartitioned = nil
	c.scheduler.Advance(time.Minute)
	require.True(t, c.isSecondaryKeyScanned())
}
