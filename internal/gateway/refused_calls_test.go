package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/gateway"
	"github.com/primakv/primakv/internal/keyspace"
)

func TestRefusedReadDoesNotAbortTheCommit(t *testing.T) {
	h := startHarness(t)
	var largeKeys, longKeys []string
	for index := range 5 {
		largeKeys = append(largeKeys, fmt.Sprint("large/", index))
		h.write(newPut(largeKeys[index], strings.Repeat("v", keyspace.MaxValueSize)))
	}
	for index := range 100 {
		longKeys = append(longKeys, fmt.Sprint(index, strings.Repeat("k", 1000)))
	}
	for name, retryToken := range map[string]string{"first attempt": "", "holder of the keys": gateway.EncodeRetryToken(largeKeys)} {
		begun, err := h.nodes[0].Begin(t.Context(), &api.BeginRequest{RetryToken: retryToken})
		require.NoError(t, err)
		_, err = h.nodes[0].Read(t.Context(), &api.ReadRequest{Txn: begun.Txn, Keys: largeKeys})
		requireCode(t, connect.CodeResourceExhausted, err)
		// This token is too long for the leader to store, so the commit must match the registered reads exactly.
		tokens := [][]byte{h.read(begun.Txn, longKeys...).ReadToken}
		_, err = h.commit(&api.CommitRequest{Txn: begun.Txn, ReadTokens: tokens, Mutations: []*api.Mutation{newPut("result", "")}})
		require.NoError(t, err, name)
	}
}

func TestWaitAcceptsTheTokenOfAPageBeyondTheBoundOfItsRange(t *testing.T) {
	h := startHarness(t)
	h.write(newPut("job/1", ""), newPut("job/2", ""))
	for _, request := range []*api.ScanRequest{
		{Start: "job/1", End: "job/9", Limit: 2, Reverse: true},
		{Start: "job/", End: "job/2\x00", Limit: 2},
	} {
		first := h.scan(request)
		require.NotEmpty(t, first.Cursor)
		request.Txn, request.Cursor = first.Txn, first.Cursor
		last := h.scan(request)
		require.Empty(t, last.Entries)
		watches := []*api.Watch{{ChangedAfterRead: last.ReadToken}, {ChangedAfterRead: first.ReadToken}}
		for count := 1; count <= len(watches); count++ {
			response, err := h.nodes[0].Wait(t.Context(), &api.WaitRequest{Watches: watches[:count], TimeoutMs: 1})
			require.NoError(t, err)
			require.False(t, response.Fired)
		}
		_, err := h.commit(&api.CommitRequest{Txn: first.Txn, ReadTokens: [][]byte{first.ReadToken, last.ReadToken}, Mutations: []*api.Mutation{newPut("job/2", "changed")}})
		require.NoError(t, err)
		response, err := h.nodes[0].Wait(t.Context(), &api.WaitRequest{Watches: watches})
		require.NoError(t, err)
		require.True(t, response.Fired)
		require.EqualValues(t, 1, response.Index)
	}
}
