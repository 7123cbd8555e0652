package primakv_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/caller"
	internalclient "github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func locateKey(key []byte) keyspace.GroupID {
	return keyspace.LocateKey(key, (*internalclient.Client)(client).ShardCount())
}

// finalizeSecondaries sends finalize to the shards of keys other than the primary's, and returns their error codes.
func (f fixture) finalizeSecondaries(keys [][]byte, finalize *wire.FinalizeRequest) map[wire.ErrorCode]bool {
	cluster, codes := caller.Dial(endpoints, nil), map[wire.ErrorCode]bool{}
	defer cluster.Close()
	for _, key := range keys {
		if shard := locateKey(key); shard != locateKey(finalize.Primary) {
			response, err := cluster.CallLeader(f.ctx, &wire.Request{Group: shard, Body: &wire.Request_Finalize{Finalize: finalize}}, testTimeout)
			require.NoError(f, err)
			codes[response.Error.GetCode()] = true
		}
	}
	return codes
}

func TestWireClientCannotSplitAnOutcome(t *testing.T) {
	f := newFixture(t)
	keys := f.makeKeys(20)
	txn := f.beginWrite(keys, "value", primakv.WithLockTTL(primakv.MaxLockTTL))
	prepared, err := txn.Prepare(f.ctx)
	require.NoError(t, err)
	codes := f.finalizeSecondaries(keys, &wire.FinalizeRequest{StartTs: txn.ID().StartTS, Primary: txn.ID().Primary, State: wire.TxnState_ABORTED})
	outcome, err := client.CommitPrepared(f.ctx, prepared)
	require.Equal(t, primakv.Committed, outcome.State, "%v", err)
	require.Len(t, f.scanKeys(f.begin(), f.makeKey(""), primakv.ScanOptions{}), len(keys))
	require.Equal(t, map[wire.ErrorCode]bool{wire.ErrorCode_INVALID_REQUEST: true}, codes)
}

func TestWireClientCannotCommitOnlyTheSecondaries(t *testing.T) {
	f := newFixture(t)
	keys := f.makeKeys(20)
	txn := f.beginWrite(keys, "value", primakv.WithLockTTL(primakv.MaxLockTTL))
	_, err := txn.Prepare(f.ctx)
	require.NoError(t, err)
	codes := f.finalizeSecondaries(keys, &wire.FinalizeRequest{
		StartTs: txn.ID().StartTS, Primary: txn.ID().Primary, State: wire.TxnState_COMMITTED, CommitTs: txn.ID().StartTS + 1, DecisionProof: 1,
	})
	outcome, err := client.Abort(f.ctx, txn.ID())
	require.Equal(t, primakv.Aborted, outcome.State, "%v", err)
	require.Empty(t, f.scanKeys(f.begin(), f.makeKey(""), primakv.ScanOptions{}))
	require.Equal(t, map[wire.ErrorCode]bool{wire.ErrorCode_INVALID_REQUEST: true}, codes)
}

func TestWireClientCannotHideCommitsWithAFutureTimestamp(t *testing.T) {
	f := newFixture(t)
	keys := f.makeKeys(1)
	f.expectValues(keys, nil) // The lease now covers the oracle's position.
	txn := f.begin()
	require.NoError(t, txn.Rollback(f.ctx))
	failure := f.sendWireRead(keys[0], txn.ID().StartTS+1<<28)
	f.write(keys, "value")
	f.expectValues(keys, []byte("value"))
	require.Equal(t, wire.ErrorCode_INVALID_REQUEST, failure.GetCode())
}
