package gateway_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
)

// TestLockBeyondThePageDoesNotRefuseAScan fills the unchecked quarter of the work budget with scans that wait for a lock.
func TestLockBeyondThePageDoesNotRefuseAScan(t *testing.T) {
	const valueCount, blockedCount = 64, 40
	h := startHarness(t)
	var mutations []*api.Mutation
	for index := range valueCount {
		mutations = append(mutations, newPut(fmt.Sprintf("{a}/%02d", index), strings.Repeat("v", 20_000)))
	}
	h.write(mutations...)
	_, err := h.beginLockHolder("{a}/locked").Prepare(t.Context())
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	var blocked sync.WaitGroup
	defer blocked.Wait()
	defer cancel()
	for range blockedCount {
		blocked.Go(func() {
			_, err := h.nodes[2].Scan(ctx, &api.ScanRequest{Prefix: "{a}/"})
			assert.Error(t, err, "a scan whose page includes the locked key")
		})
		time.Sleep(25 * time.Millisecond)
	}
	page, err := h.nodes[2].Scan(ctx, &api.ScanRequest{Prefix: "{a}/", Limit: valueCount - 1})
	require.NoError(t, err)
	require.Len(t, page.Entries, valueCount-1)
}
