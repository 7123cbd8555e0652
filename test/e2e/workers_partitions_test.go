package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/queue/layout"
	"github.com/primakv/primakv/jobqueue"
)

// One Wait for all partitions of this tenant would exceed the size limit of a request.
func TestExampleWorkersServeAllPartitionsOfALongTenant(t *testing.T) {
	const partitionCount = 4000
	runForEachInterpreter(t, func(t *testing.T, e interceptedExample) {
		job := jobqueue.Job{ID: jobqueue.ID{14: (partitionCount - 1) >> 8, 15: (partitionCount - 1) & 0xff}, Tenant: strings.Repeat("t", 8000)}
		require.Equal(t, partitionCount-1, layout.SelectPartition(job.ID, partitionCount))
		queue, err := jobqueue.New(jobqueue.Config{Prefix: queuePrefix, LeaseDuration: 1, Partitions: map[string]int{job.Tenant: partitionCount}})
		require.NoError(t, err)
		e.requireCommit(func(txn *primakv.Txn) error {
			_, err := queue.Enqueue(t.Context(), txn, job)
			return err
		})
		result := e.cli.startProgram(e.interpreter, singleJobScripts[e.interpreter], queuePrefix, job.Tenant, e.endpoint).wait()
		require.Zero(t, result.exitCode, "%s", result)
		require.Equal(t, jobqueue.Finished, e.getJob(job.ID).State)
	})
}
