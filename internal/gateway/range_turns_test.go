package gateway_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	api "github.com/primakv/primakv/api/gateway"
)

// commitScanBesideInserts commits one transaction that scans a range on all shards, and takes 200 ms per attempt.
func commitScanBesideInserts(t *testing.T, usesToken bool) {
	h := startHarness(t)
	client, err := primakv.Open(t.Context(), primakv.Config{Endpoints: h.endpoints})
	require.NoError(t, err)
	defer client.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var inserter errgroup.Group
	inserter.Go(func() (err error) {
		for index := 0; err == nil && ctx.Err() == nil; index++ {
			err = client.Update(t.Context(), func(txn *primakv.Txn) error { return txn.Put(fmt.Appendf(nil, "log/%08d", index), nil) })
			time.Sleep(10 * time.Millisecond)
		}
		return err
	})
	// Overloaded CPUs can stall the cluster for longer than the gateway's timeout.
	sendRequest := func(call func() error) error {
		retryCtx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		return repeatWhileUnavailable(retryCtx, call)
	}
	for attemptCount, retryToken := 0, ""; ; attemptCount++ {
		require.Less(t, attemptCount, 100)
		var begun *api.BeginResponse
		require.NoError(t, sendRequest(func() (err error) {
			begun, err = h.nodes[0].Begin(ctx, &api.BeginRequest{RetryToken: retryToken})
			return err
		}))
		var scan *api.ScanResponse
		err := sendRequest(func() (err error) {
			scan, err = h.nodes[1].Scan(ctx, &api.ScanRequest{Txn: begun.Txn, Prefix: "log/", Limit: 10_000, KeysOnly: true})
			return err
		})
		if connect.CodeOf(err) == connect.CodeAborted { // Such a stall has outlasted the snapshot.
			require.ErrorContains(t, err, primakv.ErrTxnTooOld.Error())
			continue
		}
		require.NoError(t, err)
		time.Sleep(200 * time.Millisecond)
		request := &api.CommitRequest{Txn: scan.Txn, ReadTokens: [][]byte{scan.ReadToken}, Mutations: []*api.Mutation{newPut("total", "")}}
		err = sendRequest(func() error {
			_, err := h.nodes[attemptCount%3].Commit(ctx, request)
			return err
		})
		if err == nil {
			t.Logf("the commit took %d attempts", attemptCount+1)
			break
		}
		if requireCode(t, connect.CodeAborted, err); usesToken {
			retryToken = getErrorMetadata(t, err, "primakv-retry-token")
		}
	}
	stop()
	require.NoError(t, inserter.Wait())
}

func TestScanWithRetryTokenCommitsBesideInserts(t *testing.T) { commitScanBesideInserts(t, true) }
