package gateway_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
)

func TestWaitRefusesTheTokenOfASkipLockedPage(t *testing.T) {
	h := startHarness(t)
	h.write(newPut("{mail}/1", "job"), newPut("{mail}/3", "job"))
	page := h.scan(&api.ScanRequest{Prefix: "{mail}/", SkipLocked: true})
	require.Len(t, page.Entries, 2)
	h.write(newPut("{mail}/2", "job"))
	_, err := h.nodes[0].Wait(t.Context(), &api.WaitRequest{Watches: []*api.Watch{{ChangedAfterRead: page.ReadToken}}, TimeoutMs: 1})
	requireCode(t, connect.CodeInvalidArgument, err)
	require.ErrorContains(t, err, "skip_locked")
	_, err = h.commit(&api.CommitRequest{Txn: page.Txn, ReadTokens: [][]byte{page.ReadToken}, Mutations: []*api.Mutation{newPut("{mail}/1", "taken")}})
	require.NoError(t, err, "the token still serves a commit")
}
