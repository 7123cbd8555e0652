package shard

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Above the reserve, a deletion still copies a cached value to the undo log.
func TestDeletionAboveTheReserveIsPacedByItsValue(t *testing.T) {
	h := newDiskHarness(t, lowMebibytes, 512<<10)
	h.disk.ReplicaCount = 1000
	require.Contains(t, h.sendPrewrite(300, "txn=20 delete=(a)"), "prepared")
	require.Empty(t, h.sendPrewrite(64<<10, "txn=30 put=(b:"+strings.Repeat("y", 32<<10)+")"))
	require.Contains(t, h.runLine("sleep ms=500"), "prewrite 30: error BLOCKED")
}
