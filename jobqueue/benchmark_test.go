package jobqueue_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/primakvtest"
)

// BenchmarkClaimsInOneTxn should take a constant time per job.
func BenchmarkClaimsInOneTxn(b *testing.B) {
	client := primakvtest.StartCluster(b)
	queue, err := jobqueue.New(jobqueue.Config{LeaseDuration: leaseDuration})
	require.NoError(b, err)
	repeatInTxn := func(count int, operation func(*primakv.Txn) error) {
		require.NoError(b, client.Update(b.Context(), func(txn *primakv.Txn) (err error) {
			for index := 0; index < count && err == nil; index++ {
				err = operation(txn)
			}
			return err
		}))
	}
	for _, jobCount := range []int{50, 400, 3200} {
		b.Run(fmt.Sprint(jobCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				repeatInTxn(jobCount, func(txn *primakv.Txn) error {
					_, err := queue.Enqueue(b.Context(), txn, jobqueue.Job{ID: jobqueue.NewID(), Tenant: tenant})
					return err
				})
				repeatInTxn(1, func(txn *primakv.Txn) (err error) { // Waits for the locks of the enqueues.
					for _, err = range queue.ListIndex(b.Context(), txn, jobqueue.Ready, tenant, 0) {
						continue
					}
					return err
				})
				b.StartTimer()
				repeatInTxn(jobCount, func(txn *primakv.Txn) error {
					_, _, err := queue.Claim(b.Context(), txn, tenant, 0, time.Now())
					return err
				})
			}
		})
	}
}
