package gateway_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	api "github.com/primakv/primakv/api/gateway"
)

// beginLockHolder returns a transaction whose Prepare locks key for a minute.
func (h *harness) beginLockHolder(key string) *primakv.Txn {
	client, err := primakv.Open(h.t.Context(), primakv.Config{Endpoints: h.endpoints})
	require.NoError(h.t, err)
	h.t.Cleanup(func() { client.Close() })
	holder, err := client.Begin(h.t.Context(), primakv.WithLockTTL(time.Minute))
	require.NoError(h.t, err)
	require.NoError(h.t, holder.Put([]byte(key), nil))
	return holder
}

// requireNoDelayBeside repeats blockedCall on 60 goroutines until a large Read and a large Commit of other keys have succeeded on the same
// gateway. Each attempt has less time than the gateway's timeout for memory, so none succeeds behind a queue of blocked calls.
func (h *harness) requireNoDelayBeside(blockedCall func(context.Context) error) {
	const callerCount, attemptTimeout, startDuration = 60, 3 * time.Second, 2 * time.Second
	h.write(newPut("free", strings.Repeat("v", 1_000_000)))
	ctx, cancel := context.WithCancel(h.t.Context())
	var blocked sync.WaitGroup
	defer blocked.Wait()
	defer cancel()
	for range callerCount {
		blocked.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				_ = blockedCall(ctx)
			}
		})
		time.Sleep(startDuration / callerCount)
	}

	require.EventuallyWithT(h.t, func(t *assert.CollectT) {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		read, err := h.nodes[2].Read(ctx, &api.ReadRequest{Keys: []string{"free"}})
		require.NoError(t, err, "the read of an unlocked key")
		_, err = h.nodes[2].Commit(ctx, &api.CommitRequest{Txn: read.Txn, SnapshotIsolation: true, Mutations: []*api.Mutation{newPut("other", strings.Repeat("v", 25_000))}})
		require.NoError(t, err, "the commit of an unlocked key")
	}, 30*time.Second, 10*time.Millisecond)
}

func TestReadsBehindALockDelayNoOtherCall(t *testing.T) {
	for _, method := range []string{"Read", "Scan"} {
		t.Run(method, func(t *testing.T) {
			h := startHarness(t)
			keys, mutations := []string{"document/locked"}, []*api.Mutation{}
			for index := range 64 {
				keys = append(keys, fmt.Sprintf("document/%02d", index))
				mutations = append(mutations, newPut(keys[index+1], strings.Repeat("v", 20_000)))
			}
			h.write(mutations...)
			holder := h.beginLockHolder(keys[0])
			_, err := holder.Prepare(t.Context())
			require.NoError(t, err)
			read := func(ctx context.Context) (err error) {
				if method == "Read" {
					_, err = h.nodes[2].Read(ctx, &api.ReadRequest{Keys: keys})
				} else {
					_, err = h.nodes[2].Scan(ctx, &api.ScanRequest{Prefix: "document/"})
				}
				return err
			}
			h.requireNoDelayBeside(read)

			require.NoError(t, holder.Rollback(t.Context()))
			require.NoError(t, read(t.Context()))
		})
	}
}

func TestCommitsBehindALockOnWhatTheyReadHoldAPartOfTheBudget(t *testing.T) {
	const commitCount = 8 // Twice as many as the gate admits without a check.
	for _, method := range []string{"Read", "Scan"} {
		t.Run(method, func(t *testing.T) {
			h := startHarness(t)
			holder, txns, tokens := h.beginLockHolder("locked"), make([]string, commitCount), make([][]byte, commitCount)
			for index := range commitCount {
				if txns[index] = h.begin(); method == "Read" {
					tokens[index] = h.read(txns[index], "locked").ReadToken
				} else {
					tokens[index] = h.scan(&api.ScanRequest{Txn: txns[index], Prefix: "lock"}).ReadToken
				}
			}
			_, err := holder.Prepare(t.Context())
			require.NoError(t, err)
			results := make(chan error, commitCount)
			for index := range commitCount {
				mutation := newPut(fmt.Sprint(index), strings.Repeat("v", 1_000_000))
				go func() {
					_, err := h.commit(&api.CommitRequest{Txn: txns[index], ReadTokens: tokens[index : index+1], Mutations: []*api.Mutation{mutation}})
					results <- err
				}()
			}
			err = <-results
			require.ErrorContains(t, err, "the gateway has no memory for another call that waits")
			requireCode(t, connect.CodeUnavailable, err)
		})
	}
}
