package txnstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestAbortKeepsNoValueFailureOfOtherMutations(t *testing.T) {
	for name, test := range map[string]struct {
		state  wire.TxnState
		reason *wire.AbortReason
		isKept bool
	}{
		"no record":       {none, &wire.AbortReason{Digest: digest + 1, Key: primary}, true},
		"same digest":     {prepared, &wire.AbortReason{Digest: digest, Key: primary}, true},
		"other digest":    {prepared, &wire.AbortReason{Digest: digest + 1, Key: primary}, false},
		"unknown outcome": {prepared, &wire.AbortReason{IsOutcomeUnknown: true}, true},
	} {
		record, err := DecideAbort(&wire.AbortRequest{StartTs: startTS, Primary: primary, Reason: test.reason}, newRecord(test.state), 0)
		require.Nil(t, err, name)
		require.Equal(t, aborted, record.State, name)
		require.Equal(t, test.isKept, record.AbortReason != nil, name)
	}
}
