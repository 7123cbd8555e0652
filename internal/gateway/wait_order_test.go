package gateway_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/test/knownbug"
)

// commitAfterSnapshot commits a transaction that is older than a watch's snapshot, on a shard that the watcher has not
// read, and reports whether a later Wait fires. hasEarlierWait adds a Wait that expires before the commit.
func commitAfterSnapshot(t *testing.T, hasEarlierWait bool) (isFired bool) {
	h := startHarness(t)
	h.write(newPut("{config}/setting", "old")) // The shard's leader then has its first timestamp from the oracle.
	read := h.read("", "{config}/setting")
	request := &api.WaitRequest{Watches: []*api.Watch{{Prefix: "{config}/", ChangedAfterTxn: h.begin()}}, TimeoutMs: 1}
	wait := func() bool {
		response, err := h.nodes[0].Wait(t.Context(), request)
		require.NoError(t, err)
		return response.Fired
	}
	if hasEarlierWait {
		require.False(t, wait())
	}
	_, err := h.commit(&api.CommitRequest{Txn: read.Txn, ReadTokens: [][]byte{read.ReadToken}, Mutations: []*api.Mutation{newPut("{config}/setting", "new")}})
	require.NoError(t, err)
	return wait()
}

func TestWaitFiresForAnOlderTxnThatCommitsBetweenTwoCalls(t *testing.T) {
	require.True(t, commitAfterSnapshot(t, true))
}

func TestWaitFiresForAnOlderTxnThatCommitsBeforeTheFirstCall(t *testing.T) {
	var violation error
	if !commitAfterSnapshot(t, false) {
		violation = errors.New("the commit followed the Begin of changed_after_txn, but fired is false")
	}
	knownbug.ExpectRace(t, violation) // Another request to the shard, or a new leader, hides it.
}
