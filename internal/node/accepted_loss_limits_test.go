package node

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/test/knownbug"
)

// See journal/bug-partial-transactions-go-unlisted.md.
func TestPartialTxnIsListedBesideAnOldCopy(t *testing.T) {
	c := startSettlementCluster(t)
	members := c.getNode(1).ClusterMap().Groups[1].NodeIds
	first, second, survivor := int(members[0]), int(members[1]), int(members[2])
	oldCopy := c.copyDisk(survivor)
	require.NoError(t, c.commitPrepared(c.prepareTxn()))
	c.scheduler.Advance(30 * time.Second)
	for _, number := range []int{first, second, survivor} {
		c.stopNode(number)
	}
	require.NoError(t, c.startNode(survivor, oldCopy))
	loss := c.recoverWithLoss(first, second).Loss
	require.Equal(t, []uint32{2}, c.listWrittenShards(c.beginTxn()))
	var violation error
	if len(loss.PartialTxns) == 0 {
		require.True(t, loss.IsIncomplete)
		violation = errors.New("the report omits a transaction that is applied only on shard 2")
	}
	knownbug.Expect(t, violation)
}

// Node 3 knows of neither earlier recovery. See journal/bug-second-recover-reuses-timestamps.md.
func TestReportedRangeCoversTheCommitsOfTwoUnknownRecoveries(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	c.stopNode(3)
	c.loseAllNodesExcept(1)
	c.restartNode(1)
	require.NoError(t, c.tryRecover())
	c.writeValue("lost")
	lostTS := c.getTimestamp()
	var violation error
	if lastTS := c.loseAllNodesExcept(3).Loss.LastTs; lastTS < lostTS {
		violation = fmt.Errorf("the reported range ends at %d, but the lost nodes had reached %d", lastTS, lostTS)
	}
	knownbug.Expect(t, violation)
}

// See journal/bug-lost-registration-reuses-its-node-id.md.
func TestRecoveriesThatShareNoNodeShareNoNodeID(t *testing.T) {
	c := startCluster(t, 3, 1, Config{})
	c.stopNode(3)
	registerAfterRecovery := func(survivor, number int) uint32 {
		c.loseAllNodesExcept(survivor)
		c.startEmptyNode(number, survivor)
		c.waitUntilMember(number, c.getNode(survivor).ClusterID())
		return c.stopNode(number).identity.record.NodeId
	}
	var violation error
	if firstID, secondID := registerAfterRecovery(1, 4), registerAfterRecovery(3, 5); firstID == secondID {
		violation = fmt.Errorf("two nodes have got the ID %d", firstID)
	}
	knownbug.Expect(t, violation)
}
