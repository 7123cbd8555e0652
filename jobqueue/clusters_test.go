package jobqueue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
		require.Equal(t, uint8(4), f.readKey("{p}" + tenant)[0])
	}
}
