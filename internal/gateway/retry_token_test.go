package gateway_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/primakv/primakv"
	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/keyspace"
)

// startKeyRewriters rewrites each of keys on 3 goroutines until the test ends.
func (h *harness) startKeyRewriters(keys []string) {
	client, err := primakv.Open(h.t.Context(), primakv.Config{Endpoints: h.endpoints})
	require.NoError(h.t, err)
	var rewriters errgroup.Group
	for index := range 3 * len(keys) {
		key := []byte(keys[index%len(keys)])
		rewriters.Go(func() (err error) {
			for ctx := context.Background(); err == nil && h.t.Context().Err() == nil; {
				err = client.Update(ctx, func(txn *primakv.Txn) error {
					if _, err := txn.Get(ctx, key); err != nil {
						return err
					}
					return txn.Put(key, nil)
				})
			}
			return err
		})
	}
	h.t.Cleanup(func() {
		defer client.Close()
		require.NoError(h.t, rewriters.Wait())
	})
}

func TestCallerWithRetryTokenCommitsOnLongContendedKeys(t *testing.T) {
	const commitCount, maxAttemptCount = 3, 100
	for _, keySizes := range [][]int{{1025}, {keyspace.MaxKeySize}, {1, keyspace.MaxKeySize}, {2000, 2001}} {
		t.Run(fmt.Sprint(keySizes), func(t *testing.T) {
			h := startHarness(t)
			var keys []string
			var mutations []*api.Mutation
			for _, size := range keySizes {
				key := strings.Repeat("k", size)
				keys, mutations = append(keys, key), append(mutations, newPut(key, "gateway"))
			}
			h.write(mutations...)
			h.startKeyRewriters(keys)
			for range commitCount {
				for attemptCount, retryToken := 0, ""; ; attemptCount++ {
					require.Less(t, attemptCount, maxAttemptCount, "attempts without a commit")
					begun, err := h.nodes[attemptCount%3].Begin(t.Context(), &api.BeginRequest{RetryToken: retryToken})
					require.NoError(t, err)
					read := h.read(begun.Txn, keys...)
					time.Sleep(20 * time.Millisecond)
					if _, err = h.commit(&api.CommitRequest{Txn: read.Txn, ReadTokens: [][]byte{read.ReadToken}, Mutations: mutations}); err == nil {
						t.Logf("the commit took %d attempts", attemptCount+1)
						break
					}
					requireCode(t, connect.CodeAborted, err)
					retryToken = getErrorMetadata(t, err, "primakv-retry-token")
					require.LessOrEqual(t, len(retryToken), 4<<10)
				}
			}
		})
	}
}

// beginWithToken runs Begin and a Read of key.
func (h *harness) beginWithToken(retryToken, key string) *api.ReadResponse {
	begun, err := h.nodes[0].Begin(h.t.Context(), &api.BeginRequest{RetryToken: retryToken})
	require.NoError(h.t, err)
	return h.read(begun.Txn, key)
}

// loseConflicts returns the retry token after 12 attempts, of which the last takes at least lastDuration, and that attempt's key.
func (h *harness) loseConflicts(lastDuration time.Duration) (retryToken, key string) {
	const conflictCount = 12
	for index := range conflictCount {
		key = fmt.Sprint("job/", index)
		read := h.beginWithToken(retryToken, key)
		h.write(newPut(key, "other"))
		if index == conflictCount-1 {
			time.Sleep(lastDuration)
		}
		_, err := h.commit(&api.CommitRequest{Txn: read.Txn, ReadTokens: [][]byte{read.ReadToken}, Mutations: []*api.Mutation{newPut(key, "own")}})
		requireCode(h.t, connect.CodeAborted, err)
		retryToken = getErrorMetadata(h.t, err, "primakv-retry-token")
	}
	return retryToken, key
}

// waitForTurn fails if another transaction keeps the turn of key for timeout.
func (h *harness) waitForTurn(key string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(h.t.Context(), timeout)
	defer cancel()
	_, err := h.nodes[1].Begin(ctx, &api.BeginRequest{Primary: key, WaitForTurn: true})
	return err
}

func TestSlowCallerKeepsItsTurnUntilAbort(t *testing.T) {
	h := startHarness(t)
	retryToken, key := h.loseConflicts(4 * time.Second) // The next turn has a timeout of at least 6 s.
	read := h.beginWithToken(retryToken, key)
	require.Error(t, h.waitForTurn(key, time.Second))
	_, err := h.nodes[2].Abort(t.Context(), &api.AbortRequest{Txn: read.Txn})
	require.NoError(t, err)
	require.NoError(t, h.waitForTurn(key, 5*time.Second))
}

func TestTurnOfAReadOnlyAttemptFollowsThePreviousDuration(t *testing.T) {
	h := startHarness(t)
	retryToken, key := h.loseConflicts(0)
	h.beginWithToken(retryToken, key)
	require.NoError(t, h.waitForTurn(key, 7*time.Second))
}

func TestScanWithRetryTokenCommitsBesideInserts(t *testing.T) { commitScanBesideInserts(t, true) }

func TestScanWithoutRetryTokenCommitsBesideInserts(t *testing.T) { commitScanBesideInserts(t, false) }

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
