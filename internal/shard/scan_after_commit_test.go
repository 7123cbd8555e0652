package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

func TestOnePhaseCommitEndsTheReservationOfItsEntry(t *testing.T) {
	h := newHarness(t)
	h.storeEntry(entryKey, 2)
	scan := &wire.ScanRequest{Ts: 10, Limit: 1, SkipLocked: true, Range: &wire.KeyRange{Start: []byte(entryKey), End: []byte(entryKey + "z")}}
	require.Len(t, h.callLeader(&wire.Request{Body: &wire.Request_Scan{Scan: scan}}).GetScan().GetEntries(), 1)
	h.startSkipLockedScan(10).requirePage(t, 0, false)

	request := newPrewriteRequest(10, []byte(entryKey))
	prewrite := request.GetPrewrite()
	prewrite.OnePhase, prewrite.Participants = true, []uint32{h.leader.config.Group}
	prewrite.Mutations = []*wire.Mutation{{Operation: wire.Operation_PUT, Key: []byte(entryKey)}}
	require.Equal(t, wire.TxnState_COMMITTED, h.callLeader(request).GetStatus().GetState())
	h.startSkipLockedScan(20).requireEntry(t, entryKey)
}

// commitAddWithoutApplying leaves entryKey locked by a committed add.
func (h *harness) commitAddWithoutApplying() {
	prewrite := &wire.PrewriteRequest{
		StartTs: 10, Primary: []byte(remoteTag), Participants: []uint32{1, 2}, TtlMs: 60_000,
		Mutations: []*wire.Mutation{{Operation: wire.Operation_ADD, Key: []byte(entryKey), Value: []byte{0: 1, 7: 0}}},
	}
	h.leader.HandleCall(rpc.Call{Request: &wire.Request{Body: &wire.Request_Prewrite{Prewrite: prewrite}}})
	h.replicate()
	h.finalizeEntry(10, 11)
	require.NotNil(h.t, h.leader.locks.GetTxn(10), "the Finalize is not applied yet")
}

func TestSkipLockedScanFindsTheEntryOfAnAcknowledgedAdd(t *testing.T) {
	for name, storedKeys := range map[string][]string{
		"new key": nil, "stored key": {entryKey}, "before another entry": {localTag + "z"}, "stored before another entry": {entryKey, localTag + "z"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			for index, key := range storedKeys {
				h.storeEntry(key, uint64(2+2*index))
			}
			h.commitAddWithoutApplying()
			h.startSkipLockedScan(20).requireEntry(t, entryKey)
		})
	}
}

func TestEntryWatchIsNotConfirmedAfterAnAcknowledgedAdd(t *testing.T) {
	c := &confirmingClient{harness: newHarness(t)}
	c.commitAddWithoutApplying()
	c.addAndConfirm(&wire.Watch{Id: 1, Kind: wire.WatchKind_WATCH_ENTRY}, "entry")
	c.advanceTime(time.Second)
	require.Equal(t, []uint64{1}, c.firedIDs)
	require.Empty(t, c.confirmedIDs)
}
