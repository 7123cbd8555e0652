package coordinator

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/wire"
)

func TestPredictedConflict(t *testing.T) {
	changed, queued := &wire.Value{Changed: true}, &wire.Value{Queued: true}
	for name, test := range map[string]struct {
		usesRetry bool
		values    [3]*wire.Value
		expected  []byte
	}{
		"lowest changed key":     {false, [3]*wire.Value{{}, changed, changed}, key2},
		"queued before changed":  {true, [3]*wire.Value{changed, queued, queued}, key2},
		"queued without retries": {false, [3]*wire.Value{{}, queued, {}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			txn := h.begin(Options{UsesRetry: test.usesRetry})
			for index, key := range [][]byte{key1, key2, key3} {
				h.read(txn, key, test.values[index])
			}
			committed, _ := h.commit(h.put(txn, key3, key2, key1))
			if test.expected == nil {
				h.lockPrimary(3)
				h.expectSent("prewrite@1", "prewrite@2")
				return
			}
			if h.expectSent(); test.usesRetry {
				require.Empty(t, h.reportedKeys)
			} else {
				require.Equal(t, [][]byte{key1, key2, key3}, h.reportedKeys)
			}
			conflict, _ := errors.AsType[*conflictError](committed.err)
			require.Equal(t, test.expected, conflict.key)
		})
	}
}

func TestOnlyFirstRetriedAttemptFailsFast(t *testing.T) {
	h := newHarness(t)
	h.commit(h.put(h.begin(Options{}), key1))
	require.False(t, h.expectSent("prewrite@1")[0].GetPrewrite().FailFast)

	h = newHarness(t)
	h.commit(h.put(h.begin(Options{UsesRetry: true}), key1))
	require.True(t, h.expectSent("prewrite@1")[0].GetPrewrite().FailFast)
}

func TestRollbackIsNotRetried(t *testing.T) {
	h := newHarness(t)
	txn := h.put(h.begin(Options{UsesRetry: true}), key1)
	txn.Rollback(h.newResult().set)
	committed, _ := h.commit(txn)
	committed.expect(ErrTxnAborted)
	require.False(t, txn.IsRetryable())
}

func TestBackoffGrowsWithTheWrittenSize(t *testing.T) {
	countPromptRetries := func(size int) (count int) {
		h := newHarness(t)
		for range 50 {
			txn := h.begin(Options{UsesRetry: true})
			require.NoError(t, txn.Put(key1, make([]byte, size)))
			txn.Discard(ErrOverloaded)
			begun := h.newResult()
			txn.Retry(begun.set)
			if h.advance(minBackoff); begun.isDone {
				count++
			}
		}
		return count
	}
	require.Equal(t, 50, countPromptRetries(100))
	require.Less(t, countPromptRetries(1<<20), 15)
}
