package primakv_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/api/wire"
	"github.com/primakv/primakv/internal/caller"
	internalclient "github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/test/knownbug"
)

func TestWireClientCannotSplitAnOutcome(t *testing.T) {
	f := newFixture(t)
	keys, shardCount := f.makeKeys(20), (*internalclient.Client)(client).ShardCount()
	txn := f.beginWrite(keys, "value", primakv.WithLockTTL(primakv.MaxLockTTL))
	prepared, err := txn.Prepare(f.ctx)
	require.NoError(t, err)
	cluster, id := caller.Dial(endpoints, nil), txn.ID()
	defer cluster.Close()
	for _, key := range keys {
		if shard := keyspace.LocateKey(key, shardCount); shard != keyspace.LocateKey(id.Primary, shardCount) {
			finalize := &wire.FinalizeRequest{StartTs: id.StartTS, Primary: id.Primary, State: wire.TxnState_ABORTED}
			_, err := cluster.CallLeader(f.ctx, &wire.Request{Group: shard, Body: &wire.Request_Finalize{Finalize: finalize}}, testTimeout)
			require.NoError(t, err)
		}
	}
	outcome, err := client.CommitPrepared(f.ctx, prepared)
	require.Equal(t, primakv.Committed, outcome.State, "%v", err)

	var violation error
	if len(f.scanKeys(f.begin(), f.makeKey(""), primakv.ScanOptions{})) != len(keys) {
		violation = errors.New("a committed transaction lacks the writes of its secondaries")
	}
	knownbug.Expect(t, violation)
}
