package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	api "github.com/primakv/primakv/api/gateway"
)

func getErrorMetadata(t *testing.T, err error, name string) string {
	t.Helper()
	failure, ok := errors.AsType[*connect.Error](err)
	require.True(t, ok, "%v", err)
	return failure.Meta().Get(name)
}

func TestEachCommitSuppliesTheNextID(t *testing.T) {
	h := startHarness(t)
	keys, adds := newAdds("counter", 1)
	lease := &api.Mutation{Key: "lease", Operation: &api.Mutation_Put{Put: ""}, Condition: &api.Mutation_ExpectAbsent{ExpectAbsent: true}}
	request := &api.CommitRequest{Txn: h.begin(), NoReads: true, NextPrimary: "lease", Mutations: append(adds, lease, newPut("state", "own"))}
	first, err := h.commit(request)
	require.NoError(t, err)
	_, err = h.nodes[0].Read(t.Context(), &api.ReadRequest{Txn: first.NextTxn, Keys: keys})
	requireCode(t, connect.CodeInvalidArgument, err)

	// The ID is older than this write, with which it must neither conflict nor be reordered.
	other, err := h.commit(&api.CommitRequest{Txn: h.begin(), NoReads: true, Mutations: []*api.Mutation{newPut("state", "other")}})
	require.NoError(t, err)
	request.Txn, lease.Operation, lease.Condition = first.NextTxn, &api.Mutation_Delete{Delete: true}, &api.Mutation_ExpectedBytes{}
	var second *api.Outcome
	for _, node := range h.nodes {
		second, err = node.Commit(t.Context(), request)
		require.NoError(t, err)
		require.Greater(t, second.CommitTs, other.CommitTs)
	}
	require.Equal(t, "own", h.read("", "state").Entries[0].GetValue())

	request.Txn = second.NextTxn
	_, err = h.commit(request)
	requireCode(t, connect.CodeFailedPrecondition, err)
	require.Equal(t, connect.EncodeBinaryHeader([]byte("lease")), getErrorMetadata(t, err, "primakv-condition-key-bin"))
	require.Equal(t, api.State_ABORTED, h.getState(request.Txn))
	h.requireCounters(keys, 2)
}

// commitAmongGoWorkers appends to all keys in commitCount transactions, while 4 Go workers rewrite each key.
func commitAmongGoWorkers(t *testing.T, keys []string, commitCount, maxAttemptCount int, usesToken bool) {
	h := startHarness(t)
	client, err := primakv.Open(t.Context(), primakv.Config{Endpoints: h.endpoints})
	require.NoError(t, err)
	defer client.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var workers errgroup.Group
	for _, key := range keys {
		h.write(newPut(key, "."))
		for range 4 {
			workers.Go(func() (err error) {
				for err == nil && ctx.Err() == nil {
					err = client.Update(t.Context(), func(txn *primakv.Txn) error {
						value, err := txn.Get(t.Context(), []byte(key))
						return errors.Join(err, txn.Put([]byte(key), value))
					})
				}
				return err
			})
		}
	}
	attemptCount, retryToken := 0, ""
	for committedCount := 0; committedCount < commitCount; attemptCount++ {
		require.Less(t, attemptCount, maxAttemptCount)
		begun, err := h.nodes[0].Begin(ctx, &api.BeginRequest{Primary: keys[0], RetryToken: retryToken})
		require.NoError(t, err)
		read, err := h.nodes[1].Read(ctx, &api.ReadRequest{Txn: begun.Txn, Keys: keys})
		require.NoError(t, err)
		request := &api.CommitRequest{Txn: read.Txn, ReadTokens: [][]byte{read.ReadToken}}
		for index, key := range keys {
			request.Mutations = append(request.Mutations, newPut(key, read.Entries[index].GetValue()+"x"))
		}
		_, err = h.nodes[attemptCount%3].Commit(ctx, request)
		if retryToken = ""; err == nil {
			committedCount++
			continue
		}
		requireCode(t, connect.CodeAborted, err)
		if usesToken {
			retryToken = getErrorMetadata(t, err, "primakv-retry-token")
		} else {
			time.Sleep(20 * time.Millisecond)
		}
	}
	stop()
	require.NoError(t, workers.Wait())
	for _, entry := range h.read("", keys...).Entries {
		require.Equal(t, "."+strings.Repeat("x", commitCount), entry.GetValue())
	}
	t.Logf("%d commits took %d attempts", commitCount, attemptCount)
}

var hotKeys = []string{"hot/0", "hot/1", "hot/2", "hot/3", "hot/4", "hot/5"}

func TestRetryTokenGivesATurnAmongGoWorkers(t *testing.T) {
	commitAmongGoWorkers(t, []string{"hot"}, 20, 200, true)
}

func TestRetryTokenGivesTheTurnsOfSeveralKeys(t *testing.T) {
	commitAmongGoWorkers(t, hotKeys, 5, 100, true)
}

func TestCallerWithoutRetryTokenCommitsAmongGoWorkers(t *testing.T) {
	commitAmongGoWorkers(t, hotKeys, 5, 1500, false)
}

func TestWaitForTurnRequiresPrimary(t *testing.T) {
	_, err := startHarness(t).nodes[0].Begin(t.Context(), &api.BeginRequest{WaitForTurn: true})
	requireCode(t, connect.CodeInvalidArgument, err)
}

func TestWaitFiresForEntriesAndChanges(t *testing.T) {
	h := startHarness(t)
	token := h.scan(&api.ScanRequest{Prefix: "1/"}).ReadToken
	for index, watch := range []*api.Watch{{Prefix: "0/"}, {Prefix: "1/", ChangedAfterRead: token}} {
		watches := []*api.Watch{{Prefix: "{empty}"}, watch}
		response, err := h.nodes[index].Wait(t.Context(), &api.WaitRequest{Watches: watches, TimeoutMs: 1})
		require.NoError(t, err)
		require.False(t, response.Fired)

		var waiting errgroup.Group
		waiting.Go(func() (err error) {
			response, err = h.nodes[index].Wait(t.Context(), &api.WaitRequest{Watches: watches})
			return err
		})
		h.write(newPut(fmt.Sprint(index, "/job"), ""))
		require.NoError(t, waiting.Wait())
		require.True(t, response.Fired)
		require.EqualValues(t, 1, response.Index)
	}
}
