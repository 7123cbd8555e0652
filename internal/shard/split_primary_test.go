package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/clusterversion"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

const childShard keyspace.GroupID = 3

// splitLeader logs a split at ts.
func (h *harness) splitLeader(ts keyspace.Timestamp) {
	h.leader.SetClusterVersion(clusterversion.Version6)
	h.leader.leader.adoptLayout(h.getSplitLayout(ts))
	h.replicate()
}

func (h *harness) getSplitLayout(ts keyspace.Timestamp) keyspace.Layout {
	return keyspace.NewLayout(2, &wire.ShardSplit{Parent: h.leader.config.Group, Ts: ts})
}

// findKeyAfterSplit returns a key that belongs to shard after splitLeader.
func (h *harness) findKeyAfterSplit(shard keyspace.GroupID) []byte {
	for index := 0; ; index++ {
		if key := fmt.Appendf(nil, "key%d", index); h.getSplitLayout(1).LocateKey(key) == shard {
			return key
		}
	}
}

// The parent keeps the primary record of a transaction that began before the split.
func TestLostOutcomeStaysUnknownAfterItsPrimaryKeyHasMoved(t *testing.T) {
	h := newHarness(t)
	h.applyVersion5()
	primary := h.findKeyAfterSplit(childShard)
	abort := func() wire.ErrorCode {
		body := &wire.Request_Abort{Abort: &wire.AbortRequest{StartTs: 150, Primary: primary}}
		return h.callLeader(&wire.Request{Body: body}).Error.GetCode()
	}
	require.Zero(t, abort())
	h.recoverWithLoss(1, 100, 200)
	require.Equal(t, wire.ErrorCode_TXN_TOO_OLD, abort())
	h.splitLeader(1000)
	require.Equal(t, wire.ErrorCode_TXN_TOO_OLD, abort())
}

func TestEmptyScanDoesNotWaitForALocalRecordWhosePrimaryKeyHasMoved(t *testing.T) {
	h := newHarness(t)
	key := h.findKeyAfterSplit(h.leader.config.Group)
	h.prewriteKey(10, string(h.findKeyAfterSplit(childShard)), wire.Operation_PUT, string(key))
	h.splitLeader(15)
	scan := &wire.ScanRequest{
		Ts: 20, Limit: 1, SkipLocked: true, SplitCount: 1, Range: &wire.KeyRange{Start: key, End: keyspace.Successor(key)},
	}
	require.NotNil(t, h.callLeader(&wire.Request{Body: &wire.Request_Scan{Scan: scan}}).GetScan())
}
