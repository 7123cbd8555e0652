package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	api "github.com/primakv/primakv/api/gateway"
)

// pollWatches returns the index of a watch that fires at once, or -1.
func (h *harness) pollWatches(watches ...*api.Watch) int {
	h.t.Helper()
	response, err := h.nodes[0].Wait(h.t.Context(), &api.WaitRequest{Watches: watches, TimeoutMs: 1})
	require.NoError(h.t, err)
	if !response.Fired {
		return -1
	}
	return int(response.Index)
}

// checkCommitAfterRead commits a transaction that is older than a watch's read, and requires that a later Wait fires.
// hasEarlierWait adds a Wait that expires before the commit.
func checkCommitAfterRead(t *testing.T, hasEarlierWait bool) {
	h := startHarness(t)
	h.write(newPut("{config}/setting", "old")) // The shard's leader then has its first timestamp from the oracle.
	read := h.read("", "{config}/setting")
	watch := &api.Watch{Prefix: "{config}/", ChangedAfterRead: h.scan(&api.ScanRequest{Prefix: "{config}/"}).ReadToken}
	if hasEarlierWait {
		require.Equal(t, -1, h.pollWatches(watch))
	}
	_, err := h.commit(&api.CommitRequest{Txn: read.Txn, ReadTokens: [][]byte{read.ReadToken}, Mutations: []*api.Mutation{newPut("{config}/setting", "new")}})
	require.NoError(t, err)
	require.Equal(t, 0, h.pollWatches(watch))
}

func TestWaitFiresForAnOlderTxnThatCommitsBetweenTwoCalls(t *testing.T) {
	checkCommitAfterRead(t, true)
}

func TestWaitFiresForAnOlderTxnThatCommitsBeforeTheFirstCall(t *testing.T) {
	checkCommitAfterRead(t, false)
}

func TestReadOrItsWatchHasACommitThatWasPreparedBeforeIt(t *testing.T) {
	h := startHarness(t)
	client, err := primakv.Open(t.Context(), primakv.Config{Endpoints: h.endpoints})
	require.NoError(t, err)
	defer client.Close()
	writer, err := client.Begin(t.Context(), primakv.WithLockTTL(primakv.MaxLockTTL))
	require.NoError(t, err)
	require.NoError(t, writer.Put([]byte("setting"), []byte("new")))
	_, err = writer.Prepare(t.Context())
	require.NoError(t, err)
	committed := make(chan error)
	time.AfterFunc(50*time.Millisecond, func() { committed <- writer.Commit(t.Context()) })
	read := h.read("", "setting")
	require.NoError(t, <-committed)
	isFired := h.pollWatches(&api.Watch{ChangedAfterRead: read.ReadToken}) == 0
	require.Equal(t, read.Entries[0].GetValue() != "new", isFired)
}

func TestChangeWatchCoversWhatWasRead(t *testing.T) {
	h := startHarness(t)
	h.write(newPut("page/1", ""), newPut("page/3", ""))
	firstPage := h.scan(&api.ScanRequest{Prefix: "page/", Limit: 1})
	secondPage := h.scan(&api.ScanRequest{Prefix: "page/", Txn: firstPage.Txn, Cursor: firstPage.Cursor})
	keys := &api.Watch{ChangedAfterRead: h.read("", "a", "c").ReadToken}
	watches := []*api.Watch{keys, {ChangedAfterRead: firstPage.ReadToken}, {ChangedAfterRead: secondPage.ReadToken}}
	h.write(newPut("b", ""), newPut("a\x00", ""))
	require.Equal(t, -1, h.pollWatches(watches...))

	h.write(&api.Mutation{Key: "page/3", Operation: &api.Mutation_Delete{Delete: true}})
	require.Equal(t, 2, h.pollWatches(watches...))
	require.Equal(t, -1, h.pollWatches(&api.Watch{Prefix: "page/2", ChangedAfterRead: secondPage.ReadToken}))
	h.write(newPut("c", ""))
	require.Equal(t, 0, h.pollWatches(keys))
}

func TestChangeWatchThatCouldMissACommitIsRefused(t *testing.T) {
	h := startHarness(t)
	h.write(newPut("page/1", ""))
	page := h.scan(&api.ScanRequest{Prefix: "page/", Limit: 1})
	for message, watch := range map[string]*api.Watch{
		"send that read_token as changed_after_read": {Prefix: "page/", ChangedAfterTxn: page.Txn},
		"with one watch for each page":               {Prefix: "page/", ChangedAfterRead: page.ReadToken},
		"not the token of a Scan page":               {Prefix: "a", ChangedAfterRead: h.read("", "a").ReadToken},
		"covers no key":                              {ChangedAfterRead: h.scan(&api.ScanRequest{Prefix: "none/", SkipLocked: true}).ReadToken},
		"changed_after_read is damaged":              {ChangedAfterRead: page.Cursor},
		"changed_after_read and now_ns":              {ChangedAfterRead: page.ReadToken, NowNs: 1},
	} {
		_, err := h.nodes[0].Wait(t.Context(), &api.WaitRequest{Watches: []*api.Watch{watch}, TimeoutMs: 1})
		requireCode(t, connect.CodeInvalidArgument, err)
		require.ErrorContains(t, err, message)
	}
}

func TestEachWatchedKeyCountsTowardTheLimit(t *testing.T) {
	h := startHarness(t)
	var keys []string
	for index := range 1000 {
		keys = append(keys, fmt.Sprint("key", index))
	}
	watch := []*api.Watch{{ChangedAfterRead: h.read("", keys...).ReadToken}}
	h.pollWatches(slices.Repeat(watch, 10)...)
	_, err := h.nodes[0].Wait(t.Context(), &api.WaitRequest{Watches: slices.Repeat(watch, 11)})
	requireCode(t, connect.CodeResourceExhausted, err)
}
