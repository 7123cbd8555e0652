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

// The keys of an error's metadata.
const (
	retryTokenHeader   = "primakv-retry-token"
	diskFullHeader     = "primakv-disk-full"
	conditionKeyHeader = "primakv-condition-key-bin"
)

// These keep an error's metadata below 8 KiB, the default limit of gRPC clients. It includes the message, once
// percent-encoded at up to 3 times its size and once in base64.
const (
	maxMetadataKeySize = 1 << 10
	maxMessageSize     = 1 << 10
)

// shortenMessage returns valid UTF-8 of at most maxMessageSize bytes. It omits the middle, where a message quotes its keys.
func shortenMessage(message string) string {
	const ellipsis = "..."
	if message = strings.ToValidUTF8(message, "\uFFFD"); len(message) <= maxMessageSize {
		return message
	}
	const partSize = (maxMessageSize - len(ellipsis)) / 2
	return strings.ToValidUTF8(message[:partSize]+ellipsis+message[len(message)-partSize:], "")
}

// retryError matches errRestart and holds the BeginRequest.retry_token of the next attempt.
type retryError struct {
	error
	token string
}

func (e *retryError) Unwrap() error { return e.error }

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
	{coordinator.ErrNotPrepared, connect.CodeOutOfRange},
	{coordinator.ErrOutcomeUnknown, connect.CodeUnavailable},
	{coordinator.ErrTxnMismatch, connect.CodeAlreadyExists},
	{coordinator.ErrTxnCommitted, connect.CodeFailedPrecondition},
	{coordinator.ErrConditionFailed, connect.CodeFailedPrecondition},
	{coordinator.ErrNotInteger, connect.CodeFailedPrecondition},
	{coordinator.ErrTooLarge, connect.CodeResourceExhausted},
	{coordinator.ErrDiskFull, connect.CodeResourceExhausted},
	{coordinator.ErrInvalidArgument, connect.CodeInvalidArgument},
	{coordinator.ErrWrongPrimary, connect.CodeInvalidArgument},
	{coordinator.ErrUnavailable, connect.CodeUnavailable},
	{coordinator.ErrOverloaded, connect.CodeUnavailable},
	{coordinator.ErrClosed, connect.CodeUnavailable},
	{context.DeadlineExceeded, connect.CodeUnavailable},
	{context.Canceled, connect.CodeUnavailable},
	{coordinator.ErrTxnAborted, connect.CodeAborted},
}

// convertError keeps only the message of err, since Connect would replace the code of an error that
// wraps a context's.
func convertError(err error) *connect.Error {
	code, message := connect.CodeInternal, err.Error()
	for _, entry := range errorCodes {
		if errors.Is(err, entry.sentinel) {
			code = entry.code
			break
		}
	}
	if code == connect.CodeUnavailable {
		message += "; send the same request again, to any node"
	}
	converted := connect.NewError(code, errors.New(shortenMessage(message)))
	if retry, ok := errors.AsType[*retryError](err); ok {
		converted.Meta().Set(retryTokenHeader, retry.token)
	}
	if failed, ok := errors.AsType[*coordinator.ConditionFailedError](err); ok && len(failed.Key) <= maxMetadataKeySize {
		converted.Meta().Set(conditionKeyHeader, connect.EncodeBinaryHeader(failed.Key))
	}
	if code == connect.CodeResourceExhausted && errors.Is(err, coordinator.ErrDiskFull) {
		converted.Meta().Set(diskFullHeader, "true")
	}
	return converted
}
