package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

// A paused delegate forwards its copy of the scan after the transaction has ended.
func TestTransactionEndsItsOwnerAfterAResentScan(t *testing.T) {
	for name, resend := range map[string]func(h *harness, envelope *wire.Request) (pendingName string){
		"new leader of the delegate's shard": func(h *harness, envelope *wire.Request) string {
			require.Contains(h.t, h.resendCallbacks, envelope)
			h.resendCallbacks[envelope]()
			return "forward@4"
		},
		"new delegate shard": func(h *harness, _ *wire.Request) string {
			h.unreachable[4] = true
			h.advance(progressInterval)
			return "forward@1"
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			txn := h.begin(Options{})
			h.forwardToShard4()
			scan, err := txn.NewScan(KeyRange{key2, keyspace.Successor(key2)}, ScanOptions{Limit: 1, SkipLocked: true})
			require.NoError(t, err)
			fetched := h.newResult()
			scan.Fetch(fetched.set)
			envelope := h.expectSent("forward@4")[0]
			owner, pendingName := unwrapRequest(t, envelope).GetScan().Owner, resend(h, envelope)
			forwardedResponse := &wire.Response{Body: &wire.Response_Forwarded{Forwarded: encodeMessage(t, emptyResponse)}}
			h.answer(forwardedResponse, pendingName)
			fetched.expect()
			h.skipSent()

			txn.Discard(errRolledBack)
			release := unwrapRequest(t, h.expectSent(pendingName)[0])
			require.EqualValues(t, 2, release.Group)
			require.Equal(t, owner, release.GetReleaseReservations().GetStartTs())
			require.Empty(t, release.GetReleaseReservations().Keys)
			require.True(t, txn.MayHoldReservations())
			h.answer(forwardedResponse, pendingName)
			require.False(t, txn.MayHoldReservations())
		})
	}
}

func TestTransactionEndsItsOwnerAfterItsDelegateHasResentAScan(t *testing.T) {
	d := &delegation{client: newHarness(t), node: newHarness(t)}
	d.delegate = NewDelegate(Config{Loop: d.node.loop, Router: d.node, ShardCount: testShardCount}, maxDelegateMemory)
	txn := d.client.begin(Options{})
	d.client.forwardToShard4()
	scan, err := txn.NewScan(KeyRange{key2, keyspace.Successor(key2)}, ScanOptions{Limit: 1, SkipLocked: true})
	require.NoError(t, err)
	scan.Fetch(d.client.newResult().set)
	d.request = d.client.expectSent("forward@4")[0].CloneVT()
	d.request.Id = 1
	d.deliverRequest()
	if notify := d.node.resendCallbacks[d.node.expectSent("scan@2")[0]]; notify != nil {
		notify()
	}
	d.node.answer(&wire.Response{Body: &wire.Response_Scan{Scan: new(wire.ScanResponse)}}, "scan@2")
	d.deliverLastResponse()

	txn.Discard(errRolledBack)
	require.NotNil(t, unwrapRequest(t, d.client.expectSent("forward@4")[0]).GetReleaseReservations())
}
