package gateway_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
)

func TestCommitRepeatedOnEveryNodeIsAppliedOnce(t *testing.T) {
	h := startHarness(t)
	for round := range 10 {
		prefix := fmt.Sprint("round", round)
		keys, mutations := newAdds(prefix, 1)
		// The range covers the writes, so one attempt's validation can meet another's commit.
		page := h.scan(&api.ScanRequest{Prefix: prefix})
		request := &api.CommitRequest{Txn: page.Txn, ReadTokens: [][]byte{page.ReadToken}, Mutations: mutations}
		const attemptCount = 9
		var outcomes [attemptCount]*api.Outcome
		var errs [attemptCount]error
		var attempts sync.WaitGroup
		for index := range attemptCount {
			attempts.Go(func() { outcomes[index], errs[index] = h.nodes[index%len(h.nodes)].Commit(t.Context(), request) })
		}
		attempts.Wait()

		last, err := h.commit(request)
		require.NoError(t, err)
		for index, outcome := range outcomes {
			require.NoError(t, errs[index])
			require.Equal(t, api.State_COMMITTED, outcome.State)
			require.Equal(t, last.CommitTs, outcome.CommitTs)
		}
		h.requireCounters(keys, 1)
	}
}

func TestCommitWithOtherMutationsIsRefused(t *testing.T) {
	h := startHarness(t)
	for round := range 10 {
		txn := h.begin()
		var keys [2][]string
		var errs [2]error
		var attempts sync.WaitGroup
		for index := range errs {
			request := &api.CommitRequest{Txn: txn, NoReads: true}
			keys[index], request.Mutations = newAdds(fmt.Sprint(round, "-", index), 1)
			attempts.Go(func() { _, errs[index] = h.nodes[index].Commit(t.Context(), request) })
		}
		attempts.Wait()
		winner := 0
		if errs[0] != nil {
			winner = 1
		}
		require.NoError(t, errs[winner])
		requireCode(t, connect.CodeAlreadyExists, errs[1-winner])
		h.requireCounters(keys[winner], 1)
		h.requireCounters(keys[1-winner], 0)

		_, err := h.commit(&api.CommitRequest{Txn: txn, NoReads: true})
		requireCode(t, connect.CodeAlreadyExists, err)
	}
}

func TestOutcomeIsAvailableAfterLostReply(t *testing.T) {
	h := startHarness(t)
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: h.endpoints[0]})
	lostStatuses := make(chan int, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		reply := httptest.NewRecorder()
		forwarder.ServeHTTP(reply, request)
		lostStatuses <- reply.Code
		panic(http.ErrAbortHandler)
	}))
	defer proxy.Close()
	keys, mutations := newAdds("counter", 5)
	request := &api.CommitRequest{Txn: h.begin(), NoReads: true, Mutations: mutations}
	require.Equal(t, api.State_PENDING, h.getState(request.Txn))
	_, err := api.NewGatewayClient(proxy.Client(), proxy.URL).Commit(t.Context(), request)
	requireCode(t, connect.CodeUnavailable, err)
	require.Equal(t, http.StatusOK, <-lostStatuses)
	require.Equal(t, api.State_COMMITTED, h.getState(request.Txn))
	_, err = h.nodes[1].Abort(t.Context(), &api.AbortRequest{Txn: request.Txn})
	requireCode(t, connect.CodeFailedPrecondition, err)
	_, err = h.commit(request)
	require.NoError(t, err)
	h.requireCounters(keys, 5)
}

func TestAbortRefusesDelayedCommit(t *testing.T) {
	h := startHarness(t)
	keys, mutations := newAdds("counter", 1)
	txn := h.begin()
	for _, node := range h.nodes {
		outcome, err := node.Abort(t.Context(), &api.AbortRequest{Txn: txn})
		require.NoError(t, err)
		require.Equal(t, api.State_ABORTED, outcome.State)
	}
	_, err := h.commit(&api.CommitRequest{Txn: txn, NoReads: true, Mutations: mutations})
	requireCode(t, connect.CodeAborted, err)
	require.Equal(t, api.State_ABORTED, h.getState(txn))
	h.requireCounters(keys, 0)
}

func TestReadTokensMakeCommitSerializable(t *testing.T) {
	h := startHarness(t)
	read, scanned, unvalidated := h.read("", "a"), h.scan(&api.ScanRequest{Prefix: "a"}), h.read("", "a")
	h.write(newPut("a", "new"))
	require.Nil(t, h.read(read.Txn, "a").Entries[0].ValueFormat, "the snapshot precedes the write")

	mutations := []*api.Mutation{newPut("b", "skew")}
	_, err := h.commit(&api.CommitRequest{Txn: read.Txn, ReadTokens: [][]byte{scanned.ReadToken}, Mutations: mutations})
	requireCode(t, connect.CodeInvalidArgument, err)
	for txn, token := range map[string][]byte{read.Txn: read.ReadToken, scanned.Txn: scanned.ReadToken} {
		_, err = h.commit(&api.CommitRequest{Txn: txn, ReadTokens: [][]byte{token}, Mutations: mutations})
		requireCode(t, connect.CodeAborted, err)
		require.Equal(t, api.State_ABORTED, h.getState(txn))
	}
	_, err = h.commit(&api.CommitRequest{Txn: unvalidated.Txn, Mutations: mutations})
	requireCode(t, connect.CodeInvalidArgument, err)
	_, err = h.commit(&api.CommitRequest{Txn: unvalidated.Txn, SnapshotIsolation: true, Mutations: mutations})
	require.NoError(t, err)

	_, err = h.commit(&api.CommitRequest{Txn: h.begin(), NoReads: true, Mutations: []*api.Mutation{{Key: "a", Operation: &api.Mutation_Add{Add: 1}}}})
	requireCode(t, connect.CodeFailedPrecondition, err)
}

func TestCommitWithoutMutationsValidatesReadTokens(t *testing.T) {
	h := startHarness(t)
	stale, current := h.read("", "a"), h.read("", "b")
	h.write(newPut("a", "new"))
	_, err := h.commit(&api.CommitRequest{Txn: stale.Txn, ReadTokens: [][]byte{stale.ReadToken}})
	requireCode(t, connect.CodeAborted, err)
	_, err = h.commit(&api.CommitRequest{Txn: current.Txn, ReadTokens: [][]byte{current.ReadToken}})
	require.NoError(t, err)
}
