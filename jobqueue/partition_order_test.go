package jobqueue_test

import (
	"cmp"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/primakvtest"
)

// The producer and then a reader take their snapshots before the partition count is stored. The subtests are
// sequential, because any later read on a shard of the job would raise the commit timestamp.
func TestEnqueueCommitsAfterItsPartitionCount(t *testing.T) {
	const tenantCount, partitionCount = 8, 8
	reader := fixture{T: t, client: primakvtest.StartCluster(t)}.openQueue(jobqueue.Config{})
	reader.enqueue(jobqueue.Job{})
	reader.readCounts() // This finishes the migration, which reads all shards.

	for name, test := range map[string]struct{ isCountCached, hidesClient bool }{
		"stored by the enqueue":        {},
		"cached":                       {isCountCached: true},
		"cached, with a hidden client": {isCountCached: true, hidesClient: true},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := t.Context()
			for index := range tenantCount {
				job := jobqueue.Job{ID: jobqueue.NewID(), Tenant: fmt.Sprint(name, index)}
				job.ID[len(job.ID)-1] |= 1 // Its partition is not 0.
				producer := reader.openQueue(jobqueue.Config{Partitions: map[string]int{job.Tenant: partitionCount}})
				beginTxn := func() *primakv.Txn {
					txn, err := reader.client.Begin(ctx)
					require.NoError(t, err)
					return txn
				}
				producerTxn, readerTxn := beginTxn(), beginTxn()
				if test.isCountCached {
					abortedTxn := beginTxn()
					_, err := producer.queue.Enqueue(ctx, abortedTxn, job)
					require.NoError(t, cmp.Or(err, abortedTxn.Rollback(ctx)))
				}
				var wrapped jobqueue.Txn = producerTxn
				if test.hidesClient {
					wrapped = &countingTxn{Txn: producerTxn}
				}
				_, err := producer.queue.Enqueue(ctx, wrapped, job)
				require.NoError(t, err)
				if err := producerTxn.Commit(ctx); !test.hidesClient || !errors.Is(err, primakv.ErrConflict) {
					require.NoError(t, err)
				}

				_, err = reader.queue.GetJob(ctx, readerTxn, job.ID)
				require.ErrorIs(t, err, primakv.ErrNotFound, "the snapshot has the job, but not its partition count")
				require.NoError(t, readerTxn.Rollback(ctx))
			}
		})
	}
}
