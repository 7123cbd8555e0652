package e2e

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

func TestExampleWorkersReturnAnUndoneClaimToItsPosition(t *testing.T) {
	runForEachInterpreter(t, func(t *testing.T, e interceptedExample) {
		enqueuedIDs, readyAt := []jobqueue.ID{{2}, {1}}, time.Now().Add(-time.Hour) // Both are in partition 0.
		for _, id := range enqueuedIDs {
			e.requireCommit(func(txn *primakv.Txn) error {
				_, err := e.Enqueue(t.Context(), txn, jobqueue.Job{ID: id, Tenant: queueTenant, ReadyAt: readyAt})
				return err
			})
		}
		e.start(func(call interceptedCall) {
			switch {
			case call.isCommit(1):
				call.forward(httptest.NewRecorder())
				call.respondWithError("out_of_range")
			case call.method == "Wait" && call.commitCount > 0: // This prevents a further claim.
				call.respondWithError("unavailable")
			default:
				call.forward(call.writer)
			}
		}, singleJobScripts[e.interpreter])
		waitUntil(t, "the claim is undone", func() bool { return e.getJob(enqueuedIDs[0]).UncountedClaims == 1 })

		var indexedIDs []jobqueue.ID
		e.requireCommit(func(txn *primakv.Txn) error {
			indexedIDs = nil
			for entry, err := range e.ListIndex(t.Context(), txn, jobqueue.Ready, queueTenant, 0) {
				if err != nil {
					return err
				}
				indexedIDs = append(indexedIDs, entry.JobID)
			}
			return nil
		})
		require.Equal(t, enqueuedIDs, indexedIDs)
	})
}
