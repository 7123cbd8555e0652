package gateway_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/test/slowtest"
)

func TestSmallCallsBehindALockLeaveRoomForOtherCalls(t *testing.T) {
	// The node admits 1,024 calls. A blocked call lasts 10 s, so in the queue for that budget, a call would exceed attemptTimeout.
	const callerCount, attemptTimeout = 2000, 3 * time.Second
	slowtest.Require(t)
	for _, method := range []string{"Read", "Scan", "Commit", "Begin"} {
		t.Run(method, func(t *testing.T) {
			h := startSmallNode(t)
			node, holder := h.nodes[0], h.beginLockHolder("{a}locked")
			_, err := holder.Prepare(t.Context())
			require.NoError(t, err)
			callLockedKey := func(ctx context.Context) (err error) {
				switch method {
				case "Read":
					_, err = node.Read(ctx, &api.ReadRequest{Keys: []string{"{a}locked"}})
				case "Scan":
					_, err = node.Scan(ctx, &api.ScanRequest{Prefix: "{a}lock"})
				case "Begin":
					var begun *api.BeginResponse
					if begun, err = node.Begin(ctx, &api.BeginRequest{Primary: "{a}locked", WaitForTurn: true}); err == nil {
						_, err = node.Read(ctx, &api.ReadRequest{Txn: begun.Txn, Keys: []string{"{a}locked"}})
					}
				default:
					var begun *api.BeginResponse
					if begun, err = node.Begin(ctx, &api.BeginRequest{Primary: "{a}locked"}); err == nil {
						_, err = node.Commit(ctx, &api.CommitRequest{Txn: begun.Txn, NoReads: true, Mutations: []*api.Mutation{newPut("{a}locked", "")}})
					}
				}
				return err
			}
			ctx, cancel := context.WithCancel(t.Context())
			var callers sync.WaitGroup
			defer callers.Wait()
			defer cancel()
			for index := range callerCount {
				callers.Go(func() {
					for time.Sleep(time.Duration(index) * time.Millisecond); ctx.Err() == nil; time.Sleep(time.Second) {
						_ = callLockedKey(ctx)
					}
				})
			}
			time.Sleep(callerCount*time.Millisecond + time.Second)

			require.EventuallyWithT(t, func(t *assert.CollectT) {
				ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
				defer cancel()
				read, err := node.Read(ctx, &api.ReadRequest{Keys: []string{"{a}free"}})
				require.NoError(t, err, "the read of an unlocked key")
				_, err = node.Scan(ctx, &api.ScanRequest{Prefix: "{a}free"})
				require.NoError(t, err, "the scan of a range without a lock")
				_, err = node.Commit(ctx, &api.CommitRequest{Txn: read.Txn, SnapshotIsolation: true, Mutations: []*api.Mutation{newPut("{a}free", "")}})
				require.NoError(t, err, "the commit of an unlocked key")
			}, 4*time.Second, 10*time.Millisecond)
			abortCtx, cancelAbort := context.WithTimeout(ctx, attemptTimeout)
			defer cancelAbort()
			_, err = node.Abort(abortCtx, &api.AbortRequest{Txn: holder.ID().String()})
			require.NoError(t, err, "the abort of the lock's transaction")
		})
	}
}

func TestWaitersForOneTurnLeaveRoomForOtherCalls(t *testing.T) {
	// The node admits 1,024 calls. No caller ends its turn, so the queue advances by 10 calls per second.
	const callerCount, attemptTimeout = 2000, 3 * time.Second
	slowtest.Require(t)
	for _, field := range []string{"waitForTurn", "retryToken"} {
		t.Run(field, func(t *testing.T) {
			h := startSmallNode(t)
			node, request := h.nodes[0], &api.BeginRequest{Primary: "{a}hot", WaitForTurn: true}
			ctx, cancel := context.WithCancel(t.Context())
			var callers sync.WaitGroup
			defer callers.Wait()
			defer cancel()
			requests := slices.Repeat([]*api.BeginRequest{request}, callerCount)
			if field == "retryToken" {
				requests = h.createRetryRequests("{a}hot", callerCount)
			}
			for index, request := range requests {
				callers.Go(func() {
					for time.Sleep(time.Duration(index) * time.Millisecond); ctx.Err() == nil; time.Sleep(time.Second) {
						_, _ = node.Begin(ctx, request)
					}
				})
			}
			time.Sleep(callerCount*time.Millisecond + time.Second)

			require.EventuallyWithT(t, func(t *assert.CollectT) {
				ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
				defer cancel()
				begun, err := node.Begin(ctx, &api.BeginRequest{Primary: "{a}free", WaitForTurn: true})
				require.NoError(t, err, "the turn of another key")
				read, err := node.Read(ctx, &api.ReadRequest{Txn: begun.Txn, Keys: []string{"{a}free"}})
				require.NoError(t, err, "the read of another key")
				_, err = node.Commit(ctx, &api.CommitRequest{Txn: read.Txn, ReadTokens: [][]byte{read.ReadToken}, Mutations: []*api.Mutation{newPut("{a}free", "")}})
				require.NoError(t, err, "the commit of another key")
			}, 4*time.Second, 10*time.Millisecond)
		})
	}
}

// createRetryRequests returns the Begin requests of count transactions that have conflicted on key.
func (h *harness) createRetryRequests(key string, count int) []*api.BeginRequest {
	reads, requests := make([]*api.ReadResponse, count), make([]*api.BeginRequest, count)
	for index := range reads {
		reads[index] = h.read("", key)
	}
	h.write(newPut(key, "other"))
	var commits sync.WaitGroup
	errs, slots := make([]error, count), make(chan struct{}, 64)
	for index, read := range reads {
		slots <- struct{}{}
		commits.Go(func() {
			defer func() { <-slots }()
			_, errs[index] = h.nodes[0].Commit(h.t.Context(), &api.CommitRequest{Txn: read.Txn, ReadTokens: [][]byte{read.ReadToken}, Mutations: []*api.Mutation{newPut(key, "own")}})
		})
	}
	commits.Wait()
	for index, err := range errs {
		requireCode(h.t, connect.CodeAborted, err)
		requests[index] = &api.BeginRequest{RetryToken: getErrorMetadata(h.t, err, "primakv-retry-token")}
	}
	return requests
}
