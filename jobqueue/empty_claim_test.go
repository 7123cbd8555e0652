package jobqueue_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	internalclient "github.com/primakv/primakv/internal/client"
	"github.com/primakv/primakv/internal/queue/layout"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/primakvtest"
)

// claimPath is one of the ways in which ClaimJobs can decide on ErrEmpty.
type claimPath struct {
	tenant   string
	isShared bool
}

var claimPaths = map[string]claimPath{
	"tenant": {tenant, false}, "tenant in a batch": {tenant, true},
	"all tenants": {"", false}, "all tenants in a batch": {"", true},
}

// claimAtOnce makes one claim without a wait, beside one of an idle tenant if path is shared.
func (f fixture) claimAtOnce(path claimPath) ([]jobqueue.ClaimedJob, error) {
	var idle sync.WaitGroup
	defer idle.Wait()
	if path.isShared {
		f.queue.JoinNextClaims(f.client, 2)
		idle.Go(func() {
			_, err := f.queue.ClaimJobs(f.Context(), f.client, jobqueue.ClaimOptions{Tenant: "idle"})
			assert.ErrorIs(f, err, jobqueue.ErrEmpty)
		})
	}
	return f.queue.ClaimJobs(f.Context(), f.client, jobqueue.ClaimOptions{Tenant: path.tenant})
}

// enqueueWithoutFinalize commits a job, and leaves its Ready entry locked.
func (f fixture) enqueueWithoutFinalize() jobqueue.ID {
	for {
		txn, err := f.client.Begin(f.Context(), primakv.WithLockTTL(time.Minute))
		require.NoError(f, err)
		job, err := f.queue.Enqueue(f.Context(), txn, jobqueue.Job{ID: jobqueue.NewID(), Tenant: tenant})
		require.NoError(f, err)
		keys, shards := layout.Keys(f.prefix), (*internalclient.Client)(f.client).Layout()
		readyPrefix := keys.AppendPartition(nil, jobqueue.Ready, tenant, 0)
		isOnOneShard := shards.LocateKey(keys.AppendJob(nil, job.ID[:])) == shards.LocateKey(readyPrefix)
		if !isOnOneShard {
			require.NoError(f, primakvtest.Abandon(f.Context(), txn, primakvtest.AfterPrimaryCommit))
			return job.ID
		}
		require.NoError(f, txn.Rollback(f.Context()))
	}
}

func TestClaimJobsReportsNoErrEmptyBesideAFreeJob(t *testing.T) {
	t.Parallel()
	clients := openTwoClients(t)
	// Each function makes one job free, through a client that the worker does not use.
	for name, test := range map[string]struct {
		jobCount int
		freeJob  func(other fixture) jobqueue.ID
	}{
		"acknowledged enqueue": {100, func(other fixture) jobqueue.ID { return other.enqueue(jobqueue.Job{}).ID }},
		"lost finalize":        {3, fixture.enqueueWithoutFinalize},
		"claim that has rolled back": {100, func(other fixture) jobqueue.ID {
			job := other.enqueue(jobqueue.Job{})
			require.ErrorIs(other, other.update(func(txn *primakv.Txn) error {
				_, _, err := other.queue.Claim(other.Context(), txn, tenant, 0, epoch)
				return errors.Join(err, errors.ErrUnsupported)
			}), errors.ErrUnsupported)
			return job.ID
		}},
		"reservation without an owner": {1, func(other fixture) jobqueue.ID {
			job := other.enqueue(jobqueue.Job{})
			other.queue.ReserveWithoutOwner(other.T, other.client, jobqueue.Ready, tenant)
			return job.ID
		}},
	} {
		for pathName, path := range claimPaths {
			t.Run(name+"/"+pathName, func(t *testing.T) {
				config := jobqueue.Config{Prefix: t.Name() + "/"}
				other := fixture{T: t, client: clients[0]}.openQueue(config)
				worker := fixture{T: t, client: clients[1]}.openQueue(config)
				for index := range test.jobCount {
					expectedID := test.freeJob(other)
					claimed, err := worker.claimAtOnce(path)
					require.NoError(t, err, "job %d", index)
					require.Equal(t, expectedID, claimed[0].Job.ID)
				}
				_, err := worker.claimAtOnce(path)
				require.ErrorIs(t, err, jobqueue.ErrEmpty)
			})
		}
	}
}

// The page of the batch has only the first job, so its leader has waited for no lock.
func TestClaimsOfOneBatchFindAnAcknowledgedJobBehindTheirPage(t *testing.T) {
	t.Parallel()
	client := primakvtest.StartCluster(t)
	for _, claimedTenant := range []string{tenant, ""} {
		f := fixture{T: t, client: client}.openQueue(jobqueue.Config{Prefix: claimedTenant + "/"})
		f.enqueue(jobqueue.Job{})
		f.listPairs() // This waits for the locks.
		f.enqueueWithoutFinalize()
		f.queue.JoinNextClaims(client, 2)
		var claims sync.WaitGroup
		for range 2 {
			claims.Go(func() {
				_, err := f.queue.ClaimJobs(t.Context(), client, jobqueue.ClaimOptions{Tenant: claimedTenant})
				assert.NoError(t, err, "tenant %q", claimedTenant)
			})
		}
		claims.Wait()
	}
}
