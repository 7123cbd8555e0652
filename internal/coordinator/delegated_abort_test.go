package coordinator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/wire"
)

func wrapResponse(t *testing.T, response *wire.Response) *wire.Response {
	return &wire.Response{Body: &wire.Response_Forwarded{Forwarded: encodeMessage(t, response)}}
}

// As in TestWaitForReleasesCoversTheFinalizeAtTheShardOfAReservedEntry, the prewrite of key2 may be in flight at the abort.
func TestWaitForReleasesCoversTheFinalizeOfADelegatedCommit(t *testing.T) {
	for name, abortCommit := range map[string]func(*testing.T, *delegation){
		"delegate aborts": func(_ *testing.T, d *delegation) {
			d.deliverRequest()
			d.node.lockPrimary(1)
			d.node.answer(newConflict(key3), "prewrite@3")
			d.node.answer(abortedResponse, "abort@1")
			d.deliverLastResponse()
		},
		"client aborts": func(t *testing.T, d *delegation) {
			d.client.answer(newFailure(wire.ErrorCode_UNAVAILABLE), "forward@4")
			d.client.answer(wrapResponse(t, abortedResponse), "forward@4")
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := &delegation{client: newHarness(t), node: newHarness(t)}
			d.delegate = NewDelegate(Config{Loop: d.node.loop, Router: d.node, ShardCount: testShardCount}, maxDelegateMemory)
			txn := d.client.begin(Options{})
			d.client.fetchReservedEntry(txn, false)
			d.client.forwardToShard4()
			committed, _ := d.client.commit(d.client.put(txn, key1, key2, key3))
			d.request = d.client.expectSent("forward@4")[0].CloneVT()
			d.request.Id = 1
			abortCommit(t, d)
			require.Error(t, committed.err)
			require.NotErrorIs(t, committed.err, ErrOutcomeUnknown)

			released := d.client.newResult()
			txn.WaitForReleases(released.set)
			d.client.skipSent()
			var finalizes []*wire.Request
			for _, e := range d.client.exchanges {
				if done := e.done; done != nil && e.request.GetForward() != nil {
					if request := unwrapRequest(t, e.request); request.GetFinalize() != nil {
						finalizes = append(finalizes, request)
					} else {
						e.done = nil
						done(wrapResponse(t, emptyResponse))
					}
				}
			}
			d.client.skipSent()
			require.False(t, released.isDone)
			d.client.answer(wrapResponse(t, emptyResponse), "forward@4")
			released.expect()
			require.Len(t, finalizes, 1)
			require.EqualValues(t, 2, finalizes[0].Group)
			expected := &wire.FinalizeRequest{StartTs: txn.ID().StartTS, Primary: key1, State: wire.TxnState_ABORTED}
			require.EqualExportedValues(t, expected, finalizes[0].GetFinalize())
		})
	}
}

func TestWaitForReleasesCoversTheAbortOfACancelledDelegatedCommit(t *testing.T) {
	for name, test := range map[string]struct {
		abortResponse *wire.Response
		releaseCount  int // The release, and the Finalize that follows a decision.
	}{
		"aborted":     {abortedResponse, 2},
		"unavailable": {newFailure(wire.ErrorCode_UNAVAILABLE), 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			txn := h.begin(Options{})
			h.fetchReservedEntry(txn, false)
			h.forwardToShard4()
			committed, task := h.commit(h.put(txn, key1, key2, key3))
			h.takePendingCallback("forward@4") // The delegate never answers.
			task.Cancel(context.Canceled)
			h.skipSent()
			require.ErrorIs(t, committed.err, ErrOutcomeUnknown)

			released := h.newResult()
			txn.WaitForReleases(released.set)
			h.skipSent()
			require.False(t, released.isDone)
			h.answer(wrapResponse(t, test.abortResponse), "forward@4")
			for range test.releaseCount {
				require.False(t, released.isDone)
				h.answer(wrapResponse(t, emptyResponse), "forward@4")
			}
			released.expect()
		})
	}
}

func TestWaitForReleasesCoversTheAbortOfACancelledOnePhaseCommit(t *testing.T) {
	h := newHarness(t)
	txn := h.begin(Options{})
	key := h.scanHead(txn, KeyRange{key1, keyspace.Successor(key1)}, map[string][]byte{string(key1): nil})
	committed, task := h.commit(h.put(txn, key))
	task.Cancel(context.Canceled)
	h.skipSent()
	require.ErrorIs(t, committed.err, ErrOutcomeUnknown)

	released := h.newResult()
	txn.WaitForReleases(released.set)
	h.answer(abortedResponse, "abort@1")
	require.False(t, released.isDone)
	h.answer(emptyResponse, "releasereservations@1")
	released.expect()
}
