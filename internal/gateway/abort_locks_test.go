package gateway_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	api "github.com/primakv/primakv/api/gateway"
)

// Abort learns the participants from the primary record, so a commit must lock no secondary before that record exists.
func TestNoLockOutlastsAnAbortThatPrecedesThePrimaryRecord(t *testing.T) {
	h := startHarness(t)
	client, err := primakv.Open(t.Context(), primakv.Config{Endpoints: h.endpoints})
	require.NoError(t, err)
	defer client.Close()
	holder, err := client.Begin(t.Context(), primakv.WithLockTTL(10*time.Minute))
	require.NoError(t, err)
	require.NoError(t, holder.Put([]byte("primary"), nil))
	_, err = holder.Prepare(t.Context())
	require.NoError(t, err)

	var commits sync.WaitGroup
	for round := range 5 {
		begun, err := h.nodes[0].Begin(t.Context(), &api.BeginRequest{Primary: "primary"})
		require.NoError(t, err)
		_, adds := newAdds(fmt.Sprint("secondary", round), 1)
		commits.Go(func() {
			_, _ = h.commit(&api.CommitRequest{Txn: begun.Txn, NoReads: true, Mutations: append(adds, newPut("primary", "new"))})
		})
		time.Sleep(50 * time.Millisecond) // The prewrite of the primary waits for holder.
		_, err = h.nodes[1].Abort(t.Context(), &api.AbortRequest{Txn: begun.Txn})
		require.NoError(t, err)
		for lock, err := range client.ListLocks(t.Context()) {
			require.NoError(t, err)
			require.Equal(t, "primary", string(lock.Key))
		}
	}
	require.NoError(t, holder.Rollback(t.Context()))
	commits.Wait()
}
