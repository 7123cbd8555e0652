package gateway_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	api "github.com/primakv/primakv/api/gateway"
)

func TestCommitsBehindALockDelayNoOtherCommit(t *testing.T) {
	requireCommitBesideBlockedPuts(t, func(holder *primakv.Txn, key []byte) error { return holder.Put(key, nil) })
}

func TestPutsBehindTheLockOfAnAddDelayNoOtherCommit(t *testing.T) {
	requireCommitBesideBlockedPuts(t, func(holder *primakv.Txn, key []byte) error { return holder.Add(key, 1) })
}

// requireCommitBesideBlockedPuts commits while large puts wait for a key that a prepared writeKey has locked.
func requireCommitBesideBlockedPuts(t *testing.T, writeKey func(holder *primakv.Txn, key []byte) error) {
	const blockedCount = 30
	h := startHarness(t)
	client, err := primakv.Open(t.Context(), primakv.Config{Endpoints: h.endpoints})
	require.NoError(t, err)
	defer client.Close()
	holder, err := client.Begin(t.Context(), primakv.WithLockTTL(time.Minute))
	require.NoError(t, err)
	require.NoError(t, writeKey(holder, []byte("locked")))
	_, err = holder.Prepare(t.Context())
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	var blocked sync.WaitGroup
	defer blocked.Wait()
	defer cancel()
	for range blockedCount {
		request := &api.CommitRequest{Txn: h.begin(), NoReads: true, Mutations: []*api.Mutation{newPut("locked", strings.Repeat("v", 1_000_000))}}
		blocked.Go(func() { _, _ = h.nodes[2].Commit(ctx, request) })
	}
	time.Sleep(time.Second)

	otherCtx, cancelOther := context.WithTimeout(ctx, 2*time.Second)
	defer cancelOther()
	_, err = h.nodes[2].Commit(otherCtx, &api.CommitRequest{Txn: h.begin(), NoReads: true, Mutations: []*api.Mutation{newPut("free", strings.Repeat("v", 25_000))}})
	require.NoError(t, err, "the commit of an unlocked key")
}
