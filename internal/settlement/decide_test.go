package settlement

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

const testCommitTS = 20

// parseEvidence takes the record states of the shards from 1, which has the primary.
func parseEvidence(states string) *evidence {
	txn := &evidence{AuditedTxn: &wire.AuditedTxn{StartTs: 10, PrimaryShard: 1}}
	for index, name := range strings.Fields(states) {
		record := &wire.AuditedRecord{State: wire.RecordState(wire.RecordState_value["RECORD_"+strings.ToUpper(name)])}
		if record.State == wire.RecordState_RECORD_COMMITTED {
			record.CommitTs = testCommitTS
		}
		txn.Participants, txn.records = append(txn.Participants, uint32(index+1)), append(txn.records, record)
	}
	return txn
}

func TestDecideTxn(t *testing.T) {
	type shards = []uint32
	open, closed, complete := primaryShard{mayLackRecord: true}, primaryShard{mayLackRecord: true, staysClosed: true}, primaryShard{}
	for _, test := range []struct {
		states   string
		primary  primaryShard
		expected verdict
	}{
		{"prepared prepared", complete, verdict{undecidedShards: shards{1, 2}}},
		{"prepared prepared", open, verdict{isOutcomeUnknown: true, undecidedShards: shards{1, 2}}},
		{"prepared missing", open, verdict{isOutcomeUnknown: true, undecidedShards: shards{1}}},
		{"prepared unavailable", complete, verdict{undecidedShards: shards{1}}},
		{"prepared unavailable", open, verdict{isOutcomeUnknown: true, undecidedShards: shards{1}, lostShards: shards{1}}},
		{"missing prepared", open, verdict{isOutcomeUnknown: true, undecidedShards: shards{2, 1}}},
		{"aborted prepared collected", open, verdict{undecidedShards: shards{2}}},
		{"committed prepared collected", complete, verdict{commitTS: testCommitTS, undecidedShards: shards{2}}},
		{"committed prepared collected", open, verdict{commitTS: testCommitTS, isCommitUnconfirmed: true, undecidedShards: shards{2}}},
		{"committed prepared", closed, verdict{commitTS: testCommitTS, undecidedShards: shards{2}}},
		{"prepared committed prepared", open, verdict{commitTS: testCommitTS, undecidedShards: shards{1, 3}, staleShards: shards{1}}},
		{"committed missing", open, verdict{commitTS: testCommitTS, undecidedShards: shards{2}, lostShards: shards{2}, staleShards: shards{2}}},
		{"missing committed prepared", open, verdict{commitTS: testCommitTS, undecidedShards: shards{1, 3}, lostShards: shards{1}, staleShards: shards{1}}},
		{"committed aborted", complete, verdict{commitTS: testCommitTS, lostShards: shards{2}, staleShards: shards{2}}},
		{"committed aborted prepared", open, verdict{isCommitRefuted: true, undecidedShards: shards{3}, lostShards: shards{2, 3}, staleShards: shards{1}}},
		{"prepared prepared", closed, verdict{}},
		{"unavailable prepared", open, verdict{}},
		{"prepared collected", open, verdict{isOutcomeUnknown: true, undecidedShards: shards{1}, lostShards: shards{1}}},
		{"collected prepared", complete, verdict{isOutcomeUnknown: true, undecidedShards: shards{2}, lostShards: shards{2}}},
		{"missing prepared collected", complete, verdict{undecidedShards: shards{2, 1}}},
	} {
		require.Equal(t, test.expected, decideTxn(parseEvidence(test.states), test.primary), "%s, %+v", test.states, test.primary)
	}
}
