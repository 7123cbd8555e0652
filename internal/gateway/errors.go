package gateway

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/primakv/primakv/internal/coordinator"
)

// errRestart marks a failure that only a new transaction can overcome.
var errRestart = errors.New("run the transaction again from Begin")

func newArgumentError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", coordinator.ErrInvalidArgument, fmt.Sprintf(format, arguments...))
}

// errorCodes is ordered: an error gets the code of the first sentinel that it matches.
var errorCodes = []struct {
	sentinel error
	code     connect.Code
}{
	{errRestart, connect.CodeAborted},
	{coordinator.ErrTxnTooOld, connect.CodeOutOfRange},
	{coordinator.ErrOutcomeUnknown, connect.CodeUnavailable},
	{coordinator.ErrTxnMismatch, connect.CodeAlreadyExists},
	{coordinator.ErrTxnCommitted, connect.CodeFailedPrecondition},
	{coordinator.ErrNotInteger, connect.CodeFailedPrecondition},
	{coordinator.ErrTooLarge, connect.CodeResourceExhausted},
	{coordinator.ErrInvalidArgument, connect.CodeInvalidArgument},
	{coordinator.ErrWrongPrimary, connect.CodeInvalidArgument},
	{coordinator.ErrUnavailable, connect.CodeUnavailable},
	{coordinator.ErrOverloaded, connect.CodeUnavailable},
	{coordinator.ErrClosed, connect.CodeUnavailable},
	{context.DeadlineExceeded, connect.CodeUnavailable},
	{context.Canceled, connect.CodeUnavailable},
}

// convertError keeps only the message of err, since Connect would replace the code of an error that
// wraps a context's.
func convertError(err error) *connect.Error {
	code, message := connect.CodeInternal, strings.ToValidUTF8(err.Error(), "\uFFFD")
	for _, entry := range errorCodes {
		if errors.Is(err, entry.sentinel) {
			code = entry.code
			break
		}
	}
	if code == connect.CodeUnavailable {
		message += "; send the same request again, to any node"
	}
	return connect.NewError(code, errors.New(message))
}
