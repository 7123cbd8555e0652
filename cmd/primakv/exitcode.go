package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/admin"
	"github.com/primakv/primakv/internal/security"
	"github.com/primakv/primakv/internal/server"
)

const (
	exitFailure        = 1
	exitUsage          = 2
	exitNotFound       = 3
	exitUnavailable    = 4
	exitConflict       = 5
	exitOutcomeUnknown = 6
	exitDiskFull       = 7
	exitInterrupted    = 130
)

const exitCodeDescription = `Exit codes:
  0    success
  1    any other failure, such as a failed verification
  2    invalid command line or input; nothing was changed
  3    key not found
  4    cluster or shard unavailable, or --timeout reached; a put, delete or txn did not commit;
       after resolve or abort, the outcome is unknown unless it was printed
  5    the transaction conflicted, was aborted or failed a condition, or an abort found it committed
  6    outcome unknown: the write may have committed; run "primakv resolve TXN_ID", and
       "primakv abort TXN_ID" if it prints pending
  7    a disk is nearly full, so a write that adds data was refused; see "primakv status"
  130  interrupted by a signal`

var errInterrupted = errors.New("interrupted")

// usageError marks an invalid command line or invalid input.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// getExitCode classifies a non-nil err. The order of the cases matters: an unknown outcome can wrap
// the timeout that caused it, and a timeout can wrap the abort that it caused or the last attempt's conflict.
func getExitCode(err error) int {
	switch {
	case errors.Is(err, primakv.ErrOutcomeUnknown):
		return exitOutcomeUnknown
	case errors.Is(err, errInterrupted):
		return exitInterrupted
	case errors.As(err, &usageError{}), errors.Is(err, primakv.ErrTooLarge),
		errors.Is(err, server.ErrInvalidConfig), errors.Is(err, security.ErrInvalidHost):
		return exitUsage
	case errors.Is(err, primakv.ErrDiskFull):
		return exitDiskFull
	case errors.Is(err, primakv.ErrNotFound):
		return exitNotFound
	case errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, primakv.ErrConflict):
		return exitUnavailable
	case errors.Is(err, primakv.ErrConflict), errors.Is(err, primakv.ErrTxnAborted), errors.Is(err, primakv.ErrTxnCommitted),
		errors.Is(err, primakv.ErrConditionFailed):
		return exitConflict
	case errors.Is(err, primakv.ErrUnavailable), errors.Is(err, primakv.ErrOverloaded),
		errors.Is(err, primakv.ErrCleanupPending),
		errors.Is(err, admin.ErrUnavailable), errors.Is(err, admin.ErrNotInitialized):
		return exitUnavailable
	default:
		return exitFailure
	}
}
