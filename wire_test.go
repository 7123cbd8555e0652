package primakv_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/api/wire"
	internalclient "github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/eventloop"
	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/router"
	"github.com/primakv/primakv/internal/transport"
)

// sendWireRead bypasses the checks of the coordinator.
func (f fixture) sendWireRead(key []byte, ts keyspace.Timestamp) *wire.Error {
	loop, receiver := eventloop.StartRunner(), new(router.Receiver)
	pool := transport.NewPool(transport.PoolConfig{Receiver: receiver})
	defer pool.Close()
	defer loop.Stop()
	receiver.Router = router.New(router.Config{Loop: loop, Sender: pool, Seeds: endpoints})
	request := &wire.Request{
		Group: keyspace.LocateKey(key, (*internalclient.Client)(client).ShardCount()),
		Body:  &wire.Request_Read{Read: &wire.ReadRequest{Ts: ts, Keys: [][]byte{key}}},
	}
	failures := make(chan *wire.Error, 1)
	loop.Post(func() {
		receiver.Router.Call(request, testTimeout, func(response *wire.Response) { failures <- response.Error })
	})
	return <-failures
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
