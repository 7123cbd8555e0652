package primakv_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/caller"
	internalclient "github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// sendWireRead bypasses the checks of the coordinator.
func (f fixture) sendWireRead(key []byte, ts keyspace.Timestamp) *wire.Error {
	cluster := caller.Dial(endpoints, nil)
	defer cluster.Close()
	request := &wire.Request{
		Group: keyspace.LocateKey(key, (*internalclient.Client)(client).ShardCount()),
		Body:  &wire.Request_Read{Read: &wire.ReadRequest{Ts: ts, Keys: [][]byte{key}}},
	}
	response, err := cluster.CallLeader(f.ctx, request, testTimeout)
	require.NoError(f, err)
	return response.Error
}

func TestWireReadFarAheadOfTheOracleIsRefused(t *testing.T) {
	f := newFixture(t)
	keys := f.makeKeys(1)
	failure := f.sendWireRead(keys[0], 1<<61)
	f.write(keys, "value")
	f.expectValues(keys, []byte("value"))
	require.Equal(t, wire.ErrorCode_INVALID_REQUEST, failure.GetCode())
}

func TestWireReadWithinTheLeaseHidesNoCommitPermanently(t *testing.T) {
	f := newFixture(t)
	keys := f.makeKeys(1)
	f.expectValues(keys, nil) // The lease now covers the oracle's position.
	txn := f.begin()
	require.NoError(t, txn.Rollback(f.ctx))
	f.sendWireRead(keys[0], txn.ID().StartTS+1<<28)
	f.write(keys, "value")
	require.Eventually(t, func() bool {
		return !errors.Is(client.View(f.ctx, func(txn *primakv.Txn) error {
			_, err := txn.Get(f.ctx, keys[0])
			return err
		}), primakv.ErrNotFound)
	}, 10*time.Second, 50*time.Millisecond)
	f.expectValues(keys, []byte("value"))
}
