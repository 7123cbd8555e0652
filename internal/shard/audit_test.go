package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/engine"
	"github.com/primakv/primakv/internal/wire"
)

func TestAuditReportsDamagedRecordsAsUnavailable(t *testing.T) {
	h, storage := newHarness(t), engine.NewMemory()
	h.follower = h.openShard(storage.Space(1))
	for _, line := range []string{"prewrite txn=10 put=(a:1)", "commit txn=10 at=11", "prewrite txn=20 put=(b:2)", "change-leader term=16777217", "seal generation=1"} {
		h.runScriptLine(line)
	}
	storage.CorruptRange(1, []byte{1}, []byte{0xff})
	callStep := func(request *wire.SettlementRequest) *wire.SettlementResponse {
		request.Generation = 1
		return h.callLeader(&wire.Request{Body: &wire.Request_Settlement{Settlement: request}}).GetSettlement()
	}

	list := &wire.ListUnsettledRequest{CompleteThroughTs: []uint64{0, 0}, PageSize: 10}
	page := callStep(&wire.SettlementRequest{Step: &wire.SettlementRequest_ListUnsettled{ListUnsettled: list}}).Unsettled
	require.True(t, page.IsIncomplete)
	require.Len(t, page.Txns, 1, "the lock is listed")
	query := &wire.GetRecordsRequest{Txns: []*wire.AuditedTxn{{StartTs: 10}, page.Txns[0]}}
	records := callStep(&wire.SettlementRequest{Step: &wire.SettlementRequest_GetRecords{GetRecords: query}}).Records
	require.Equal(t, wire.RecordState_RECORD_UNAVAILABLE, records[0].State)
	require.Equal(t, wire.RecordState_RECORD_PREPARED, records[1].State)
}
