package bench

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/coordinator"
	"github.com/primakv/primakv/jobqueue"
	"github.com/primakv/primakv/primakvtest"
)

// damageFixture is a run with jobs in each state.
type damageFixture struct {
	*testing.T
	run   *jobQueueRun
	lease jobqueue.Lease // Of the one running job.
}

// commit runs body, and enters its transition in the ledger.
func (f *damageFixture) commit(body func(*primakv.Txn) (transition, error)) (change transition) {
	f.update(func(txn *primakv.Txn) (err error) {
		change, err = body(txn)
		return err
	})
	f.run.stripes[0].recordTransition(change)
	return change
}

// update runs body without the ledger's knowledge.
func (f *damageFixture) update(body func(*primakv.Txn) error) {
	require.NoError(f, f.run.client.Update(f.Context(), body))
}

func (f *damageFixture) applyTask(kind taskKind, lease jobqueue.Lease) func(*primakv.Txn) (transition, error) {
	w := &worker{ctx: f.Context(), random: rand.New(rand.NewPCG(1, 1))}
	t := task{kind: kind, jobID: lease.JobID, held: heldAttempt{attempt: lease.Attempt}, time: lease.Expiry.UnixNano(), readsRecords: true}
	if kind == taskStallCheck {
		t.partition = int32(f.run.queue.LocateEntry(lease.Entry()))
	}
	return func(txn *primakv.Txn) (transition, error) {
		return f.run.applyTask(w, plainTxn{txn, f.Context()}, t, time.Now())
	}
}

func (f *damageFixture) claimJob() jobqueue.Lease {
	change := f.commit(f.applyTask(taskClaim, jobqueue.Lease{}))
	return jobqueue.Lease{JobID: change.to.JobID, Tenant: change.to.Tenant, Attempt: change.held.attempt, Expiry: change.to.Time}
}

// changeKey calls change with the first pair of the run under prefix.
func (f *damageFixture) changeKey(prefix string, change func(*primakv.Txn, primakv.KeyValue) error) {
	start := []byte(f.run.config.Prefix + prefix)
	f.update(func(txn *primakv.Txn) error {
		for pair, err := range txn.Scan(f.Context(), start, primakv.PrefixEnd(start), primakv.ScanOptions{Limit: 1}) {
			if err != nil {
				return err
			}
			return change(txn, pair)
		}
		return primakv.ErrNotFound
	})
}

func newDamageFixture(t *testing.T, client *primakv.Client) *damageFixture {
	// The plain scans of applyTask skip no job, and a lease of 1 ns can be revoked at once.
	run, err := newJobQueueRun(client, Options{Tenants: 2, Distribution: Uniform, LeaseDuration: time.Nanosecond})
	require.NoError(t, err)
	f := &damageFixture{T: t, run: run}
	for range 3 {
		f.commit(f.applyTask(taskEnqueue, jobqueue.Lease{}))
	}
	f.commit(f.applyTask(taskComplete, f.claimJob()))
	f.lease = f.claimJob()
	return f
}

func deleteFirstKey(prefix string) func(*damageFixture) {
	return func(f *damageFixture) {
		f.changeKey(prefix, func(txn *primakv.Txn, pair primakv.KeyValue) error { return txn.Delete(pair.Key) })
	}
}

func completeUnderRevokedLease(f *damageFixture) {
	f.commit(f.applyTask(taskStallCheck, f.lease))
	f.claimJob()
	current := f.claimJob()
	require.Equal(f, f.lease.JobID, current.JobID)
	// The store ends the current lease, while the stalled worker believes that it has ended its own.
	f.commit(func(txn *primakv.Txn) (transition, error) {
		change, err := f.applyTask(taskComplete, current)(txn)
		change.from = f.lease.Entry()
		return change, err
	})
}

func TestJobQueueVerificationDetectsDamage(t *testing.T) {
	client := primakvtest.StartCluster(t)
	_, err := RunLoad(t.Context(), client, Options{Keys: 1})
	require.NoError(t, err)
	const ledgerMismatch = "differ from committed transactions"
	for _, test := range []struct {
		name, expected string
		damage         func(*damageFixture)
	}{
		{"none", "", func(*damageFixture) {}},
		{"lost enqueue", ledgerMismatch, func(f *damageFixture) {
			f.run.stripes[0].recordTransition(transition{to: jobqueue.Entry{State: jobqueue.Ready, JobID: jobqueue.NewID(), Tenant: "0"}})
		}},
		{"lost heartbeat", ledgerMismatch, func(f *damageFixture) {
			renewed := f.lease
			renewed.Expiry = renewed.Expiry.Add(time.Second)
			f.run.stripes[0].recordTransition(transition{from: f.lease.Entry(), to: renewed.Entry()})
		}},
		{"duplicated enqueue", ledgerMismatch, func(f *damageFixture) {
			f.update(func(txn *primakv.Txn) error {
				_, err := f.applyTask(taskEnqueue, jobqueue.Lease{})(txn)
				return err
			})
		}},
		{"double completion", ledgerMismatch, func(f *damageFixture) {
			f.run.stripes[0].recordTransition(f.commit(f.applyTask(taskComplete, f.lease)))
		}},
		{"completion under a revoked lease", ledgerMismatch, completeUnderRevokedLease},
		{"missing job record", "differ from a recount", deleteFirstKey("j")},
		{"missing lease", "running jobs: leases (count 0", deleteFirstKey("l")},
		{"missing ready entry", "ready jobs: index entries (count 0", deleteFirstKey("{r")},
		{"missing expiry entry", "running jobs: index entries (count 0", deleteFirstKey("{x")},
		{"duplicated finished entry", "finished jobs: index entries (count 2", func(f *damageFixture) {
			f.changeKey("{f", func(txn *primakv.Txn, pair primakv.KeyValue) error {
				pair.Key[len(pair.Key)-len(jobqueue.ID{})-1]++
				return txn.Put(pair.Key, pair.Value)
			})
		}},
		{"count moved to another tenant", "ready jobs: counters (count 1", func(f *damageFixture) {
			f.changeKey("}{c0:0}r", func(txn *primakv.Txn, pair primakv.KeyValue) error {
				require.NoError(f, txn.Add([]byte(f.run.config.Prefix+"}{c0:1}r"), 1))
				return txn.Add(pair.Key, -1)
			})
		}},
		{"altered payload", "payload of job", func(f *damageFixture) {
			f.changeKey("j", func(txn *primakv.Txn, pair primakv.KeyValue) error {
				pair.Value[len(pair.Value)-1]++
				return txn.Put(pair.Key, pair.Value)
			})
		}},
		{"lost resident rewrite", "has version 0, expected at least 1", func(f *damageFixture) {
			f.run.stripes[0].recordTransition(transition{resident: residentVersion{version: 1}})
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newDamageFixture(t, client)
			test.damage(f)
			var result Result
			require.NoError(t, f.run.verify(t.Context(), &result))
			require.Contains(t, strings.Join(result.ViolationDetails, "\n"), test.expected)
			require.Equal(t, test.expected != "", result.Err() != nil, result.ViolationDetails)
		})
	}
	t.Run("remaining lock", func(t *testing.T) {
		f := newDamageFixture(t, client)
		txn, err := client.Begin(t.Context(), primakv.WithLockTTL(time.Minute))
		require.NoError(t, err)
		require.NoError(t, txn.Put([]byte(f.run.config.Prefix+"unscanned"), nil))
		require.NoError(t, primakvtest.Abandon(t.Context(), txn, primakvtest.AfterFullPrewrite))
		f.run.lockTimeout = 0
		var result Result
		require.NoError(t, f.run.verify(t.Context(), &result))
		require.Positive(t, result.LocksLeft)
		require.Error(t, result.Err())
	})
}

func TestSettleTxnReportsEitherOutcome(t *testing.T) {
	client := primakvtest.StartCluster(t)
	for _, phase := range abandonPhases {
		var id primakv.TxnID
		key := []byte{'k', byte(phase)}
		require.NoError(t, abandonTxn(t.Context(), client, func(txn *primakv.Txn) error {
			defer func() { id = txn.ID() }()
			return txn.Put(key, key)
		}, phase))
		isCommitted, err := settleTxn(t.Context(), client, id)
		require.NoError(t, err)
		require.Equal(t, phase == coordinator.AfterPrimaryCommit, isCommitted)
		values, err := readKeys(t.Context(), client, [][]byte{key})
		require.NoError(t, err)
		require.Equal(t, isCommitted, values[0] != nil)
	}
}

func TestRunningJobWithAReleasedClaimMatchesItsLease(t *testing.T) {
	job := jobqueue.Job{Tenant: "0", State: jobqueue.Running, Attempt: 1, UncountedClaims: 2}
	job.Payload = getPayload(job.ID)
	lease := jobqueue.Lease{Tenant: job.Tenant, Attempt: 3}
	var summary keySummary
	require.NoError(t, summary.addJob(job))
	require.NoError(t, summary.addLease(lease))
	require.Equal(t, summary.Leases, summary.RunningJobs)

	claimed := (&task{held: newHeldAttempt(job, lease)}).getClaimedJob(job.Tenant)
	require.Equal(t, lease.Attempt, claimed.Lease.Attempt)
	require.Equal(t, job.UncountedClaims, claimed.Job.UncountedClaims)
}
