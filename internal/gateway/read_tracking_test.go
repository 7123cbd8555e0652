package gateway_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/test/testcluster"
)

func TestCommitThatOmitsAReadTokenIsSerializable(t *testing.T) {
	h := startHarness(t)
	first := h.read("", "a")
	h.read(first.Txn, "b")
	other := h.read("", "c")
	_, err := h.commit(&api.CommitRequest{Txn: other.Txn, ReadTokens: [][]byte{other.ReadToken}, Mutations: []*api.Mutation{newPut("b", "")}})
	require.NoError(t, err)
	_, err = h.commit(&api.CommitRequest{Txn: first.Txn, ReadTokens: [][]byte{first.ReadToken}, Mutations: []*api.Mutation{newPut("c", "")}})
	requireCode(t, connect.CodeAborted, err)
	require.Nil(t, h.read("", "c").Entries[0].ValueFormat)
}

func TestNoReadsDoesNotSkipTheValidationOfAOnePhaseCommit(t *testing.T) {
	h := startHarness(t)
	begun, err := h.nodes[0].Begin(t.Context(), &api.BeginRequest{Primary: "total"})
	require.NoError(t, err)
	h.scan(&api.ScanRequest{Txn: begun.Txn, Prefix: "item/"})
	h.write(newPut("item/1", ""))
	_, err = h.commit(&api.CommitRequest{Txn: begun.Txn, NoReads: true, Mutations: []*api.Mutation{newPut("total", "0")}})
	requireCode(t, connect.CodeAborted, err)
}

func TestCallerThatOmitsTheTokenOfItsFirstReadCommitsInItsRerun(t *testing.T) {
	h := startHarness(t)
	runAttempt := func(txn string) (string, error) {
		second := h.read(h.read(txn, "a").Txn, "b")
		_, err := h.commit(&api.CommitRequest{Txn: second.Txn, ReadTokens: [][]byte{second.ReadToken}, Mutations: []*api.Mutation{newPut("c", "")}})
		return second.Txn, err
	}
	txn, err := runAttempt("")
	requireCode(t, connect.CodeAborted, err)
	require.ErrorContains(t, err, "that began the transaction")
	require.Equal(t, api.State_ABORTED, h.getState(txn))
	_, err = runAttempt(h.begin())
	require.NoError(t, err)
}

func TestRepeatedAndEmptyReadsNeedNoTokensOfTheirOwn(t *testing.T) {
	h := startHarness(t)
	first := h.read("", "a")
	h.read(first.Txn, "a")
	h.scan(&api.ScanRequest{Txn: first.Txn, Prefix: "none/", SkipLocked: true})
	tokens := [][]byte{h.read(first.Txn, "b").ReadToken, first.ReadToken, h.read(first.Txn, "b").ReadToken}
	_, err := h.commit(&api.CommitRequest{Txn: first.Txn, ReadTokens: tokens, Mutations: []*api.Mutation{newPut("c", "")}})
	require.NoError(t, err)
}

func TestCommitWithoutATokenThatTheLeaderCannotStoreAborts(t *testing.T) {
	h := startHarness(t)
	var keys []string
	for index := range 100 {
		keys = append(keys, fmt.Sprint(index, strings.Repeat("k", 1000)))
	}
	incomplete, complete := h.read(h.begin(), keys...), h.read(h.begin(), keys...)
	_, err := h.commit(&api.CommitRequest{Txn: incomplete.Txn, NoReads: true, Mutations: []*api.Mutation{newPut("a", "")}})
	requireCode(t, connect.CodeAborted, err)
	require.ErrorContains(t, err, "all of its read tokens")
	_, err = h.commit(&api.CommitRequest{Txn: complete.Txn, ReadTokens: [][]byte{complete.ReadToken}, Mutations: []*api.Mutation{newPut("a", "")}})
	require.NoError(t, err)
}

func TestRacingCommitsAndReadsAgreeWithoutAllTokens(t *testing.T) {
	h := startHarness(t)
	keys, mutations := newAdds("counter", 1)
	const roundCount = 20
	for round := range roundCount {
		first, isStale := h.read("", "a"), round%2 == 0
		tokens := [][]byte{first.ReadToken, h.read(first.Txn, "b").ReadToken, h.read(first.Txn, "c").ReadToken}
		if isStale {
			h.write(newPut("c", ""))
		}
		var calls sync.WaitGroup
		for index, node := range h.nodes {
			calls.Go(func() {
				_, err := node.Read(t.Context(), &api.ReadRequest{Txn: first.Txn, Keys: []string{fmt.Sprint("late", index)}})
				assert.NoError(t, err)
			})
			calls.Go(func() {
				if _, err := node.Commit(t.Context(), &api.CommitRequest{Txn: first.Txn, ReadTokens: tokens[:index+1], Mutations: mutations}); isStale {
					assert.Equal(t, connect.CodeAborted, connect.CodeOf(err), err)
				} else {
					assert.NoError(t, err)
				}
			})
		}
		calls.Wait()
	}
	h.requireCounters(keys, roundCount/2)
}

func TestLeaderChangeBetweenTwoReadsHidesNeither(t *testing.T) {
	t.Parallel()
	cluster, err := testcluster.Start(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	node := api.NewGatewayClient(http.DefaultClient, "http://"+cluster.Endpoints()[0])
	h := &harness{t: t, nodes: []api.GatewayClient{node, node, node}}
	var txns []string
	var validReads []*api.ReadResponse
	for range 30 {
		validReads = append(validReads, h.read(h.begin(), "unchanged"), h.read("", "unchanged"))
		txns = append(txns, h.read(h.begin(), "stale").Txn)
	}
	h.write(newPut("stale", ""))
	require.NoError(t, cluster.Servers[2].Close())
	cluster.Servers = cluster.Servers[:2]
	for index, txn := range txns {
		tokens := [][]byte{h.read(txn, "unchanged").ReadToken}
		_, err := h.commit(&api.CommitRequest{Txn: txn, ReadTokens: tokens, Mutations: []*api.Mutation{newPut(fmt.Sprint(index), "")}})
		requireCode(t, connect.CodeAborted, err)
	}
	for index, read := range validReads {
		_, err := h.commit(&api.CommitRequest{Txn: read.Txn, ReadTokens: [][]byte{read.ReadToken}, Mutations: []*api.Mutation{newPut(fmt.Sprint(index), "")}})
		require.NoError(t, err, "a commit with all of its tokens outlasts the leader")
	}
	h.write(newPut("later", ""))
}
