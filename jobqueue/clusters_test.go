package jobqueue_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/primakvtest"
)

// A program keeps its Queue when it opens a client of a restored cluster.
func TestQueueStoresItsPartitionCountInEachCluster(t *testing.T) {
	f := fixture{T: t}.openQueue(jobqueue.Config{Prefix: t.Name(), Partitions: map[string]int{tenant: 4}})
	for range 2 {
		f.client = primakvtest.StartCluster(t)
		for range 3 {
			f.enqueue(jobqueue.Job{})
		}
		require.Equal(t, uint8(4), f.readPartitionCount())
	}
}

func TestQueueFindsThePartitionsOfEachCluster(t *testing.T) {
	clients := [2]*primakv.Client{primakvtest.StartCluster(t), primakvtest.StartCluster(t)}
	for name, enqueueJobs := range map[string]func(fixture) []jobqueue.ID{
		"stored count": func(f fixture) []jobqueue.ID {
			return []jobqueue.ID{f.openPartitionedQueue(4).enqueue(jobqueue.Job{ID: jobqueue.ID{15: 3}}).ID}
		},
		"first version": fixture.enqueueAsFirstVersion,
	} {
		t.Run(name, func(t *testing.T) {
			first := fixture{T: t, client: clients[0]}.openQueue(jobqueue.Config{Prefix: name + "/"})
			second := fixture{t, clients[1], first.queue, first.prefix}
			expectedIDs := enqueueJobs(second)
			// The deadline precedes the second refresh, which either cluster could start if they shared their schedule.
			for deadline := time.Now().Add(8 * time.Second); ; {
				_, _, err := first.claim(0, epoch)
				require.ErrorIs(t, err, jobqueue.ErrEmpty)
				job, _, err := second.claim(0, epoch)
				if !errors.Is(err, jobqueue.ErrEmpty) || time.Now().After(deadline) {
					require.NoError(t, err)
					require.Contains(t, expectedIDs, job.ID)
					return
				}
			}
		})
	}
}
