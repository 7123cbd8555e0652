package gateway_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	api "github.com/primakv/primakv/api/gateway"
)

func TestRepeatedCommitPassesAFullCallGateOnceDecided(t *testing.T) {
	const blockedCount = 30
	h := startHarness(t)
	newRequest := func() *api.CommitRequest {
		return &api.CommitRequest{Txn: h.begin(), NoReads: true, Mutations: []*api.Mutation{newPut("locked", strings.Repeat("v", 1_000_000))}}
	}
	client, err := primakv.Open(t.Context(), primakv.Config{Endpoints: h.endpoints})
	require.NoError(t, err)
	defer client.Close()
	holder, err := client.Begin(t.Context(), primakv.WithLockTTL(time.Minute))
	require.NoError(t, err)
	require.NoError(t, holder.Put([]byte("locked"), nil))
	_, err = holder.Prepare(t.Context())
	require.NoError(t, err)
	aborted := newRequest()
	_, err = h.nodes[2].Abort(t.Context(), &api.AbortRequest{Txn: aborted.Txn})
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	var blocked sync.WaitGroup
	defer blocked.Wait()
	defer cancel()
	failures := make(chan error, blockedCount)
	for range blockedCount {
		request := newRequest()
		blocked.Go(func() {
			_, err := h.nodes[2].Commit(ctx, request)
			failures <- err
		})
	}
	requireCode(t, connect.CodeUnavailable, <-failures) // The gate is full.

	_, err = h.commit(aborted)
	requireCode(t, connect.CodeAborted, err)
}
