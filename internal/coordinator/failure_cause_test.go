package coordinator

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func TestFailuresCarryTheirCauseAndShard(t *testing.T) {
	failPrewrite := func(response *wire.Response) func(*harness) error {
		return func(h *harness) error {
			committed, _ := h.commit(h.put(h.begin(Options{}), key1, key2))
			h.lockPrimary(1)
			h.answer(response, "prewrite@2")
			h.answer(abortedResponse, "abort@1")
			return committed.err
		}
	}
	for _, test := range []struct {
		cause Cause
		shard keyspace.GroupID
		fail  func(*harness) error
	}{
		{CauseConflict, 2, failPrewrite(newConflict(key2))},
		{CauseOverloaded, 2, failPrewrite(newFailure(wire.ErrorCode_OVERLOADED))},
		{CauseUnavailable, 2, failPrewrite(newFailure(wire.ErrorCode_UNAVAILABLE))},
		{CauseAborted, 2, failPrewrite(newFailure(wire.ErrorCode_TXN_ABORTED))},
		{CauseOther, 2, failPrewrite(newFailure(wire.ErrorCode_DISK_FULL))},
		{CauseTimeout, 2, func(h *harness) error {
			return fmt.Errorf("%w: %w", context.DeadlineExceeded, failPrewrite(newConflict(key2))(h))
		}},
		{CauseRefused, 3, func(h *harness) error {
			txn := h.put(h.begin(Options{Timeout: time.Second}), key3)
			h.exhaustSlots(3)
			committed, _ := h.commit(txn)
			h.advance(time.Second)
			return committed.err
		}},
		{CauseContended, 2, func(h *harness) error {
			begun, spans := h.newResult(), []*wire.Span{{Mode: wire.SpanMode_SPAN_MODE_ADD, Key: key2}}
			h.coordinator.Begin(Options{Timeout: time.Second, Retry: RetryState{Attempt: 1, Priority: 1, Spans: spans}}, begun.set)
			h.advance(time.Second)
			return begun.err
		}},
		{CausePredictedConflict, 0, func(h *harness) error {
			txn := h.begin(Options{})
			h.read(txn, key1, &wire.Value{Changed: true})
			committed, _ := h.commit(h.put(txn, key1))
			return committed.err
		}},
		{CauseTimeout, 3, func(h *harness) error {
			committed, task := h.commit(h.put(h.begin(Options{}), key1, key2, key3))
			h.answer(preparedResponse, "prewrite@1", "prewrite@2")
			task.Cancel(context.DeadlineExceeded)
			h.skipSent()
			return committed.err
		}},
		{CauseOutcomeUnknown, 1, func(h *harness) error {
			_, committed, task := h.reachCommit()
			task.Cancel(context.DeadlineExceeded)
			h.skipSent()
			return committed.err
		}},
	} {
		t.Run(test.cause.String(), func(t *testing.T) {
			err := test.fail(newHarness(t))
			require.Error(t, err)
			cause, shard := ClassifyFailure(err)
			require.Equal(t, test.cause, cause, "%v", err)
			require.Equal(t, test.shard, shard)
		})
	}
}
