package jobqueue_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/primakvtest"
	"github.com/primakv/primakv/test/knownbug"
)

// The first version accepted a second Enqueue of an ID. With an equal ReadyAt, it rewrote the record and the
// entry, and added to the counter again.
func TestDuplicateOfTheFirstVersionIsCountedOnce(t *testing.T) {
	f := fixture{T: t, client: primakvtest.StartCluster(t)}.openQueue(jobqueue.Config{})
	f.enqueue(jobqueue.Job{})
	require.NoError(t, f.update(func(txn *primakv.Txn) error { return txn.Add([]byte("{c0:"+tenant+"}r"), 1) }))
	f.requireClaim(epoch)
	var violation error
	if counts := f.readCounts(); counts != (jobqueue.Counts{jobqueue.Running: 1}) {
		violation = fmt.Errorf("the counts are %v, expected one running job", counts)
	}
	knownbug.Expect(t, violation)
}
