package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv/internal/localcluster"
	"github.com/primakv/primakv/jobqueue"
)

func TestExampleProducersExitWhileThePartitionCountIsLocked(t *testing.T) {
	t.Parallel()
	for name, program := range listWorkerPrograms() {
		t.Run(name, func(t *testing.T) {
			skipUnlessInstalled(t, program.interpreter)
			cluster, cli := startCluster(t, localcluster.Config{NodeCount: 1})
			queue := openSharedQueue(t, cluster.Endpoints())
			queue.enqueueJob(jobqueue.Job{})
			holder := prepareLockHolder(t, queue.client, "primary", queuePrefix+"{p}"+queueTenant)
			produced := program.start(cli.withInput("[]\n[]\n[]\n"), "enqueue", cluster.Endpoints()).wait()
			require.Zero(t, produced.exitCode, produced)
			require.NoError(t, holder.Rollback(newContext(t)))

			for range 4 {
				_, err := queue.WaitAndClaim(newContext(t), queue.client, queueTenant, 1)
				require.NoError(t, err)
			}
			require.Equal(t, jobqueue.Counts{jobqueue.Running: 4}, queue.getCounts())
		})
	}
}
