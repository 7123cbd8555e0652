package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/keyspace"
	"github.com/primakv/primakv/internal/rpc"
	"github.com/primakv/primakv/internal/wire"
)

// storeEntry commits key just above startTS.
func (h *harness) storeEntry(key string, startTS keyspace.Timestamp) {
	prewrite := &wire.PrewriteRequest{
		StartTs: startTS, Primary: []byte(remoteTag), Participants: []uint32{1, 2}, TtlMs: 60_000,
		Mutations: []*wire.Mutation{{Operation: wire.Operation_PUT, Key: []byte(key), Value: make([]byte, 8)}},
	}
	h.leader.HandleCall(rpc.Call{Request: &wire.Request{Body: &wire.Request_Prewrite{Prewrite: prewrite}}})
	h.replicate()
	h.finalizeEntry(startTS, startTS+1)
	h.loop.Advance(sweepInterval)
	h.replicate()
}

func (s *pendingScan) requireEntry(t *testing.T, expectedKey string) {
	t.Helper()
	s.requirePage(t, 1, false)
	require.Equal(t, expectedKey, string(s.response.GetScan().Entries[0].Key))
}

func TestSkipLockedPageOmitsNoEarlierEntryWhoseInsertWasAcknowledged(t *testing.T) {
	const earlierKey, laterKey = localTag + "a", localTag + "z"
	startScan := func(t *testing.T, storedKeys ...string) (*harness, *pendingScan) {
		h := newHarness(t)
		for index, key := range storedKeys {
			h.storeEntry(key, keyspace.Timestamp(2+2*index))
		}
		h.lockEntry(10, wire.Operation_PUT)
		return h, h.startSkipLockedScan(20)
	}
	t.Run("committed insert", func(t *testing.T) {
		h, scan := startScan(t, laterKey)
		require.Nil(t, scan.response)
		h.waitForStatusQuery()(wire.TxnState_COMMITTED, 11)
		scan.requireEntry(t, entryKey)
	})
	t.Run("undecided insert", func(t *testing.T) {
		h, scan := startScan(t, laterKey)
		h.waitForStatusQuery()(wire.TxnState_PREPARED, 0)
		scan.requireEntry(t, laterKey)
	})
	t.Run("unavailable primary", func(t *testing.T) {
		h, _ := startScan(t, laterKey)
		h.waitForStatusQuery()
		h.loop.Advance(time.Second)
		h.startSkipLockedScan(20).requireEntry(t, laterKey) // The repetition after BLOCKED.
	})
	t.Run("insert after the page", func(t *testing.T) {
		_, scan := startScan(t, earlierKey)
		scan.requireEntry(t, earlierKey)
	})
	t.Run("update of a stored entry", func(t *testing.T) {
		_, scan := startScan(t, entryKey, laterKey)
		scan.requireEntry(t, laterKey)
	})
}
