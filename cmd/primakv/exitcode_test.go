package main

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
)

func TestExitCodeOfAnErrorWithSeveralCauses(t *testing.T) {
	unknown := errors.Join(context.DeadlineExceeded, primakv.ErrUnavailable, &primakv.OutcomeUnknownError{})
	require.Equal(t, exitOutcomeUnknown, getExitCode(unknown))
	require.Equal(t, exitConflict, getExitCode(errors.Join(context.DeadlineExceeded, primakv.ErrConflict)))
	require.Equal(t, exitUnavailable, getExitCode(errors.Join(primakv.ErrTxnAborted, context.DeadlineExceeded)), "the timeout preceded the commit")
}
