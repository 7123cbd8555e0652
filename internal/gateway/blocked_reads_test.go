package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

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

// requireNoDelayBeside runs blockedCalls until a large Read and a large Commit of other keys have succeeded on the same
// gateway. They have less time than the gateway's timeout for memory.
func (h *harness) requireNoDelayBeside(blockedCalls []func(context.Context)) {
	h.write(newPut("free", strings.Repeat("v", 1_000_000)))
	ctx, cancel := context.WithCancel(h.t.Context())
	var blocked sync.WaitGroup
	defer blocked.Wait()
	defer cancel()
	for _, call := range blockedCalls {
		blocked.Go(func() { call(ctx) })
	}
	time.Sleep(time.Second)

	otherCtx, cancelOther := context.WithTimeout(ctx, 3*time.Second)
	defer cancelOther()
	_, err := h.nodes[2].Read(otherCtx, &api.ReadRequest{Keys: []string{"free"}})
	require.NoError(h.t, err, "the read of an unlocked key")
	_, err = h.nodes[2].Commit(otherCtx, &api.CommitRequest{Txn: h.begin(), NoReads: true, Mutations: []*api.Mutation{newPut("free", strings.Repeat("v", 25_000))}})
	require.NoError(h.t, err, "the commit of an unlocked key")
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
			h.requireNoDelayBeside(slices.Repeat([]func(context.Context){func(ctx context.Context) { _ = read(ctx) }}, 100))

			require.NoError(t, holder.Rollback(t.Context()))
			require.NoError(t, read(t.Context()))
		})
	}
}

func TestCommitsBehindALockOnAReadKeyDelayNoOtherCall(t *testing.T) {
	h := startHarness(t)
	holder := h.beginLockHolder("locked")
	var commits []func(context.Context)
	for index := range 30 {
		read := h.read("", "locked")
		request := &api.CommitRequest{Txn: read.Txn, ReadTokens: [][]byte{read.ReadToken}, Mutations: []*api.Mutation{newPut(fmt.Sprint(index), strings.Repeat("v", 1_000_000))}}
		commits = append(commits, func(ctx context.Context) { _, _ = h.nodes[2].Commit(ctx, request) })
	}
	_, err := holder.Prepare(t.Context())
	require.NoError(t, err)
	h.requireNoDelayBeside(commits)
}
