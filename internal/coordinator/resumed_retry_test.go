package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResumedTxnJoinsSeveralQueuesOnlyAfterRepeatedFailures(t *testing.T) {
	for attempt, expected := range map[int][]RetryQueue{
		minResumedMultiQueueAttempt - 1: {{Key: key2}},
		minResumedMultiQueueAttempt:     {{Key: key1}, {Key: key2}},
	} {
		txn := &Txn{isResumed: true, failure: &conflictError{key: key2}}
		txn.options.Retry = RetryState{Attempt: attempt, Ticket: 1, Queues: []RetryQueue{{Key: key1}}}
		require.NoError(t, txn.importReadSet(ReadSet{Keys: [][]byte{key1, key2}}))
		require.Equal(t, expected, txn.GetNextRetryState().Queues)
	}
}
