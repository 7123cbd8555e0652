package txnstate

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

const (
	none      = wire.TxnState_NONE
	prepared  = wire.TxnState_PREPARED
	committed = wire.TxnState_COMMITTED
	aborted   = wire.TxnState_ABORTED

	success = wire.ErrorCode_ERROR_CODE_UNSPECIFIED

	startTS  = 10
	commitTS = 12
	digest   = 7
)

var (
	primary      = []byte("job/7")
	participants = []uint32{1, 2}
)

func newRecord(state wire.TxnState) Record {
	if state == none {
		return Record{}
	}
	record := Record{State: state, PrimaryHash: ID{startTS, primary}.HashPrimary(), Digest: digest, Participants: participants}
	if state == committed {
		record.CommitTS = commitTS
	}
	return record
}

// decide evaluates the named request. watermark is the safe point for a prewrite, else the horizon.
func decide(name string, named []byte, record Record, watermark uint64) (Record, *wire.Error) {
	switch name {
	case "prewrite":
		return DecidePrewrite(&wire.PrewriteRequest{StartTs: startTS, Primary: named, Digest: digest, Participants: participants}, record, watermark)
	case "commit":
		return DecideCommit(&wire.CommitRequest{StartTs: startTS, Primary: named, CommitTs: commitTS}, record, watermark)
	case "abort":
		return DecideAbort(&wire.AbortRequest{StartTs: startTS, Primary: named, Participants: participants}, record, watermark)
	case "status":
		return record, CheckLookup(ID{startTS, named}, record, watermark)
	case "finalize-committed":
		return DecideFinalize(&wire.FinalizeRequest{StartTs: startTS, Primary: named, State: committed, CommitTs: commitTS}, record, watermark, false)
	default:
		return DecideFinalize(&wire.FinalizeRequest{StartTs: startTS, Primary: named, State: aborted}, record, watermark, false)
	}
}

type cell struct {
	state wire.TxnState
	code  wire.ErrorCode
}

// decisionTable has one column per state before the request: none, prepared, committed, aborted.
var decisionTable = map[string][4]cell{
	"prewrite":           {{prepared, success}, {prepared, success}, {committed, success}, {aborted, wire.ErrorCode_TXN_ABORTED}},
	"commit":             {{none, wire.ErrorCode_NOT_PREPARED}, {committed, success}, {committed, success}, {aborted, wire.ErrorCode_TXN_ABORTED}},
	"abort":              {{aborted, success}, {aborted, success}, {committed, wire.ErrorCode_TXN_COMMITTED}, {aborted, success}},
	"status":             {{none, success}, {prepared, success}, {committed, success}, {aborted, success}},
	"finalize-committed": {{none, wire.ErrorCode_INVARIANT_VIOLATION}, {committed, success}, {committed, success}, {aborted, wire.ErrorCode_INVARIANT_VIOLATION}},
	"finalize-aborted":   {{aborted, success}, {aborted, success}, {committed, wire.ErrorCode_INVARIANT_VIOLATION}, {aborted, success}},
}

func TestDecisionTable(t *testing.T) {
	for name, row := range decisionTable {
		for column, expected := range row {
			before := newRecord(wire.TxnState(column))
			t.Run(fmt.Sprintf("%s/%v", name, before.State), func(t *testing.T) {
				after, err := decide(name, primary, before, 0)
				require.Equal(t, expected, cell{after.State, err.GetCode()})
				require.Equal(t, newRecord(after.State).CommitTS, after.CommitTS)
				require.Equal(t, newRecord(after.State).PrimaryHash, after.PrimaryHash)
				if before.State != none {
					require.Equal(t, participants, after.Participants)
				}
			})
		}
	}
}

func TestOtherPrimaryChangesNothing(t *testing.T) {
	for name := range decisionTable {
		for _, state := range []wire.TxnState{prepared, committed, aborted} {
			expected := wire.ErrorCode_WRONG_PRIMARY
			if state == aborted && (name == "prewrite" || name == "abort" || name == "finalize-aborted") {
				expected = decisionTable[name][aborted].code
			}
			after, err := decide(name, []byte("other"), newRecord(state), 0)
			require.Equal(t, expected, err.GetCode(), "%s on %v", name, state)
			require.Equal(t, newRecord(state), after)
		}
	}
}

func TestBelowWatermark(t *testing.T) {
	for name, row := range decisionTable {
		expected := wire.ErrorCode_TXN_TOO_OLD
		if name == "finalize-committed" || name == "finalize-aborted" {
			expected = success
		}
		after, err := decide(name, primary, Record{}, startTS+1)
		require.Equal(t, cell{none, expected}, cell{after.State, err.GetCode()}, name)

		after, err = decide(name, primary, Record{}, startTS)
		require.Equal(t, row[none], cell{after.State, err.GetCode()}, "%s at the watermark", name)

		after, err = decide(name, primary, newRecord(committed), startTS+1)
		require.Equal(t, row[committed], cell{after.State, err.GetCode()}, "%s on a retained record", name)
	}
}

func TestRepeatedCommitKeepsCommitTS(t *testing.T) {
	after, err := DecideCommit(&wire.CommitRequest{StartTs: startTS, Primary: primary, CommitTs: commitTS + 5}, newRecord(committed), 0)
	require.Nil(t, err)
	require.EqualValues(t, commitTS, after.CommitTS)
}

func TestPrewriteWithOtherDigestIsRefused(t *testing.T) {
	for _, state := range []wire.TxnState{prepared, committed} {
		_, err := DecidePrewrite(&wire.PrewriteRequest{StartTs: startTS, Primary: primary, Digest: digest + 1}, newRecord(state), 0)
		require.Equal(t, wire.ErrorCode_TXN_MISMATCH, err.GetCode())
	}
}

func TestFinalizeNeverDecidesThePrimaryRecord(t *testing.T) {
	after, err := DecideFinalize(&wire.FinalizeRequest{StartTs: startTS, Primary: primary, State: aborted}, newRecord(prepared), 0, true)
	require.Equal(t, cell{prepared, wire.ErrorCode_INVARIANT_VIOLATION}, cell{after.State, err.GetCode()})
}
