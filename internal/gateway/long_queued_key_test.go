package gateway_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/keyspace"
)

func TestWaitForTurnOnTheLongestKeyReturnsAUsableTxn(t *testing.T) {
	h := startHarness(t)
	key := strings.Repeat("k", keyspace.MaxKeySize)
	begun, err := h.nodes[0].Begin(t.Context(), &api.BeginRequest{Primary: key, WaitForTurn: true})
	require.NoError(t, err)
	tokens := [][]byte{h.read(begun.Txn, key).ReadToken}
	_, err = h.commit(&api.CommitRequest{Txn: begun.Txn, ReadTokens: tokens, Mutations: []*api.Mutation{newPut(key, "")}})
	require.NoError(t, err)
	require.Equal(t, api.State_COMMITTED, h.getState(begun.Txn))
}
