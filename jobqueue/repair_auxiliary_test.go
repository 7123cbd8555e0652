package jobqueue_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/queue/layout"
	"github.com/primakv/primakv/jobqueue"
)

// deleteKeys deletes the keys for which isLost is true of the part after the queue's prefix.
func (f fixture) deleteKeys(isLost func(suffix string) bool) {
	pairs := f.listPairs()
	require.NoError(f, f.update(func(txn *primakv.Txn) (err error) {
		for _, pair := range pairs {
			if isLost(strings.TrimPrefix(string(pair.Key), f.prefix)) && err == nil {
				err = txn.Delete(pair.Key)
			}
		}
		return err
	}))
}

// requireRepairRestores runs damage, and checks that Repair undoes it.
func (f fixture) requireRepairRestores(damage func()) {
	require.NoError(f, f.queue.Repair(f.Context(), f.client))
	expected := f.listPairs()
	damage()
	require.NotEqual(f, expected, f.listPairs())
	require.NoError(f, f.queue.Repair(f.Context(), f.client))
	require.Equal(f, expected, f.listPairs())
}

func TestRepairOfTimersAndHeaders(t *testing.T) {
	t.Parallel()
	runSubtests(t, map[string]func(fixture){
		"lost timers": func(f fixture) {
			f.enqueueBatch(600, jobqueue.Job{Deadline: epoch})
			f.enqueueBatch(6, jobqueue.Job{Deadline: epoch, Payload: make([]byte, 1_000_000)})
			f.enqueueBatch(5, jobqueue.Job{})
			f.claimJobs(jobqueue.ClaimOptions{RequestID: "request"})
			f.requireRepairRestores(func() {
				f.deleteKeys(func(suffix string) bool { return strings.HasPrefix(suffix, "}{x") })
			})
		},
		"stale timers": func(f fixture) {
			job, keys := f.enqueue(jobqueue.Job{Deadline: epoch}), layout.Keys("")
			absentEntry := layout.Keys(f.prefix).AppendReadyEntry(nil, layout.Entry(job.Entry()), 0, time.Unix(1, 0))
			f.requireRepairRestores(func() {
				f.putKey(string(keys.Timer(epoch, job.ID)), string(absentEntry))
				f.putKey(string(keys.Timer(epoch, jobqueue.NewID())), string(absentEntry))
			})
		},
		"lost headers": func(f fixture) {
			f = f.openPartitionedQueue(3)
			f.enqueueBatch(10, jobqueue.Job{})
			f.setLimits(jobqueue.TenantLimits{IsPaused: true})
			lostKeys := []string{"{r0:" + tenant + "}", "{r1:" + tenant + "}\x00"}
			f.requireRepairRestores(func() {
				f.deleteKeys(func(suffix string) bool { return slices.Contains(lostKeys, suffix) })
			})
		},
		"stale headers": func(f fixture) {
			f.enqueue(jobqueue.Job{})
			f.requireRepairRestores(func() {
				f.putKey("{r0:"+tenant+"}\x00", "")
				f.putKey("{r7:other}", "")
			})
		},
	})
}
