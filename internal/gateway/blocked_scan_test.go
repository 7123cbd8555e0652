package gateway_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	api "github.com/primakv/primakv/api/gateway"
)

func TestBlockedScanRefusesNoOtherScanAtTheLowestMemoryLimit(t *testing.T) {
	const valueCount, callerCount, scanCount = 200, 12, 4
	h := startSmallNode(t)
	var mutations []*api.Mutation
	for index := range 2 * valueCount {
		mutations = append(mutations, newPut(fmt.Sprintf("%d/%03d", index%2, index), strings.Repeat("v", 5000)))
	}
	h.write(mutations...)
	_, err := h.beginLockHolder("0/100/locked").Prepare(t.Context())
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var blocked sync.WaitGroup
	defer blocked.Wait()
	defer cancel()
	blocked.Go(func() {
		for ctx.Err() == nil {
			_, _ = h.nodes[0].Scan(ctx, &api.ScanRequest{Prefix: "0/", Limit: valueCount})
		}
	})

	request := &api.ScanRequest{Prefix: "1/", Limit: valueCount}
	time.Sleep(500 * time.Millisecond) // The blocked scan receives the pages of its other shards.
	var callers errgroup.Group
	for range callerCount {
		callers.Go(func() (err error) {
			for index := 0; index < scanCount && err == nil; index++ {
				_, err = h.nodes[0].Scan(ctx, request)
			}
			return err
		})
	}
	require.NoError(t, callers.Wait(), "a scan of a range without a lock")
}
