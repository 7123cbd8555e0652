package gateway_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
)

// TestMismatchingCommitNeverReportsItsCondition races copies of a commit whose condition is false with other mutations of the same txn.
func TestMismatchingCommitNeverReportsItsCondition(t *testing.T) {
	const roundCount, copyCount = 150, 4
	h := startHarness(t)
	for round := range roundCount {
		key := fmt.Sprint("key", round)
		begun, err := h.nodes[0].Begin(t.Context(), &api.BeginRequest{Primary: key})
		require.NoError(t, err)
		conditional := newPut(key, "new")
		conditional.Condition = &api.Mutation_Expected{Expected: "old"}
		_, adds := newAdds(key, 1)
		codes := make([]connect.Code, copyCount+1)
		sendCopy := func(index int) {
			_, err := h.commit(&api.CommitRequest{Txn: begun.Txn, NoReads: true, Mutations: []*api.Mutation{conditional}})
			codes[index] = connect.CodeOf(err)
		}
		var calls sync.WaitGroup
		for index := range copyCount {
			if calls.Go(func() { sendCopy(index) }); index == round%copyCount {
				calls.Go(func() { _, _ = h.commit(&api.CommitRequest{Txn: begun.Txn, NoReads: true, Mutations: adds}) })
			}
		}
		calls.Wait()
		sendCopy(copyCount)
		require.False(t, slices.Contains(codes, connect.CodeAlreadyExists) && slices.Contains(codes, connect.CodeFailedPrecondition),
			"round %d: the copies of one request got %v", round, codes)
	}
}
