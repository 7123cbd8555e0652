package gateway_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/caller"
	internalclient "github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// Abort learns the participants from the primary record, so a commit must lock no secondary before that record exists.
func TestNoLockOutlastsAnAbortThatPrecedesThePrimaryRecord(t *testing.T) {
	h := startHarness(t)
	client, err := primakv.Open(t.Context(), primakv.Config{Endpoints: h.endpoints})
	require.NoError(t, err)
	defer client.Close()
	holder, err := client.Begin(t.Context(), primakv.WithLockTTL(10*time.Minute))
	require.NoError(t, err)
	require.NoError(t, holder.Put([]byte("primary"), nil))
	_, err = holder.Prepare(t.Context())
	require.NoError(t, err)

	var commits sync.WaitGroup
	for round := range 5 {
		begun, err := h.nodes[0].Begin(t.Context(), &api.BeginRequest{Primary: "primary"})
		require.NoError(t, err)
		_, adds := newAdds(fmt.Sprint("secondary", round), 1)
		commits.Go(func() {
			_, _ = h.commit(&api.CommitRequest{Txn: begun.Txn, NoReads: true, Mutations: append(adds, newPut("primary", "new"))})
		})
		time.Sleep(50 * time.Millisecond) // The prewrite of the primary waits for holder.
		_, err = h.nodes[1].Abort(t.Context(), &api.AbortRequest{Txn: begun.Txn})
		require.NoError(t, err)
		for lock, err := range client.ListLocks(t.Context()) {
			require.NoError(t, err)
			require.Equal(t, "primary", string(lock.Key))
		}
	}
	require.NoError(t, holder.Rollback(t.Context()))
	commits.Wait()
}

func TestNoLockOfAGoTxnWithoutAPrimaryLockOutlastsItsAbort(t *testing.T) {
	h := startHarness(t)
	client, err := primakv.Open(t.Context(), primakv.Config{Endpoints: h.endpoints})
	require.NoError(t, err)
	defer client.Close()
	cluster, shardCount := caller.Dial(h.endpoints, nil), (*internalclient.Client)(client).ShardCount()
	defer cluster.Close()
	keys := map[keyspace.GroupID][]byte{}
	for index := 0; len(keys) < shardCount; index++ {
		key := fmt.Append(nil, "key", index)
		keys[keyspace.LocateKey(key, shardCount)] = key
	}
	for name, abort := range map[string]func(primakv.TxnID) error{
		"gateway": func(id primakv.TxnID) error {
			_, err := h.nodes[0].Abort(t.Context(), &api.AbortRequest{Txn: id.String()})
			return err
		},
		"Go client": func(id primakv.TxnID) error {
			_, err := client.Abort(t.Context(), id)
			return err
		},
	} {
		txn, err := client.Begin(t.Context())
		require.NoError(t, err)
		require.NoError(t, txn.Put(keys[1], nil))
		sendPrewrite := func(shard keyspace.GroupID) *wire.Error {
			response, err := cluster.CallLeader(t.Context(), &wire.Request{Group: shard, Body: &wire.Request_Prewrite{Prewrite: &wire.PrewriteRequest{
				StartTs: txn.ID().StartTS, Primary: keys[1], Participants: []uint32{1, 2, 3}, Mutations: []*wire.Mutation{{Key: keys[shard]}}, TtlMs: 600_000,
			}}}, time.Minute)
			require.NoError(t, err)
			return response.Error
		}
		require.Nil(t, sendPrewrite(2))
		require.NoError(t, abort(txn.ID()))
		for lock, err := range client.ListLocks(t.Context()) {
			require.NoError(t, err)
			t.Errorf("%s: key %q is still locked", name, lock.Key)
		}
		require.Equal(t, wire.ErrorCode_TXN_ABORTED, sendPrewrite(3).GetCode(), "%s: the delayed prewrite", name)
	}
}
