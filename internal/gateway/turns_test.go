package gateway_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
)

// beginWithToken runs Begin and a Read of key.
func (h *harness) beginWithToken(retryToken, key string) *api.ReadResponse {
	begun, err := h.nodes[0].Begin(h.t.Context(), &api.BeginRequest{RetryToken: retryToken})
	require.NoError(h.t, err)
	return h.read(begun.Txn, key)
}

// loseConflicts returns the retry token after 12 attempts, of which the last takes at least lastDuration, and that attempt's key.
func (h *harness) loseConflicts(lastDuration time.Duration) (retryToken, key string) {
	const conflictCount = 12
	for index := range conflictCount {
		key = fmt.Sprint("job/", index)
		read := h.beginWithToken(retryToken, key)
		h.write(newPut(key, "other"))
		if index == conflictCount-1 {
			time.Sleep(lastDuration)
		}
		_, err := h.commit(&api.CommitRequest{Txn: read.Txn, ReadTokens: [][]byte{read.ReadToken}, Mutations: []*api.Mutation{newPut(key, "own")}})
		requireCode(h.t, connect.CodeAborted, err)
		retryToken = getErrorMetadata(h.t, err, "primakv-retry-token")
	}
	return retryToken, key
}

// waitForTurn fails if another transaction keeps the turn of key for timeout.
func (h *harness) waitForTurn(key string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(h.t.Context(), timeout)
	defer cancel()
	_, err := h.nodes[1].Begin(ctx, &api.BeginRequest{Primary: key, WaitForTurn: true})
	return err
}

func TestSlowCallerKeepsItsTurnUntilAbort(t *testing.T) {
	h := startHarness(t)
	retryToken, key := h.loseConflicts(4 * time.Second) // The next turn has a timeout of at least 8 s.
	read := h.beginWithToken(retryToken, key)
	require.Error(t, h.waitForTurn(key, time.Second))
	_, err := h.nodes[2].Abort(t.Context(), &api.AbortRequest{Txn: read.Txn})
	require.NoError(t, err)
	require.NoError(t, h.waitForTurn(key, 5*time.Second))
}

func TestTurnOfAReadOnlyAttemptFollowsThePreviousDuration(t *testing.T) {
	h := startHarness(t)
	retryToken, key := h.loseConflicts(0)
	h.beginWithToken(retryToken, key)
	require.NoError(t, h.waitForTurn(key, 7*time.Second)) // Doubling alone would reach 10 s.
}
