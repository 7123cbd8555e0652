package gateway

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/coordinator"
)

func TestOutcomeLostByARecoveryHasAFinalCode(t *testing.T) {
	commitErr := explainCommitError(&coordinator.OutcomeUnknownError{Cause: coordinator.ErrNotPrepared}, "")
	for _, err := range []error{commitErr, coordinator.ErrNotPrepared} {
		converted := convertError(err)
		require.Equal(t, connect.CodeOutOfRange.String(), converted.Code().String(), err)
		require.NotContains(t, converted.Message(), "send the same request again")
	}
}

func TestReadFromBeforeARecoveryIsAborted(t *testing.T) {
	require.Equal(t, connect.CodeAborted, convertError(coordinator.ErrTxnAborted).Code())
}
