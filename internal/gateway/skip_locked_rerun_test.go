package gateway_test

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	api "github.com/primakv/primakv/api/gateway"
	"github.com/primakv/primakv/internal/gateway"
)

// The next skip_locked scan may return another entry, so the workers that take this one must not wait for the rerun.
func TestRetryTokenAfterASkipLockedScanHasOnlyContendedKeys(t *testing.T) {
	const entry, job, record = "{queue}ready/1", "{queue}job/1", "{queue}record"
	for isSkipLocked, expectedKeys := range map[bool][]string{true: {record}, false: {record, entry, job}} {
		t.Run(fmt.Sprint("skip_locked=", isSkipLocked), func(t *testing.T) {
			h := startHarness(t)
			h.write(newPut(entry, ""), newPut(job, "ready"), newPut(record, "old"))
			read := h.read(h.begin(), record, job)
			page := h.scan(&api.ScanRequest{Txn: read.Txn, Start: entry, End: "{queue}ready0", Limit: 1, SkipLocked: isSkipLocked})
			require.Len(t, page.Entries, 1)
			h.write(newPut(record, "other"))
			_, err := h.commit(&api.CommitRequest{
				Txn: page.Txn, ReadTokens: [][]byte{read.ReadToken, page.ReadToken},
				Mutations: []*api.Mutation{newPut(entry, "claimed"), newPut(job, "running"), newPut(record, "own")},
			})
			requireCode(t, connect.CodeAborted, err)
			keys, err := gateway.DecodeRetryKeys(getErrorMetadata(t, err, "primakv-retry-token"))
			require.NoError(t, err)
			require.ElementsMatch(t, expectedKeys, keys)
		})
	}
}
