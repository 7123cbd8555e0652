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
