package bench

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/jobqueue"
)

const (
	tenantsPerSummaryPart    = 16
	partitionsPerSummaryPart = 4
	idPrefixCount            = 256
)

// keySummary describes the stored keys of a run. Summaries of disjoint key ranges add up, so the
// generators scan in parallel and none holds more than a page of keys.
type keySummary struct {
	Indexes indexDigests
	// Records holds the entries that the job records imply, and the leases for Running.
	Records indexDigests
	// RunningJobs and Leases hold pairs of job and attempt.
	RunningJobs, Leases digest
	// Recount and Counters hold per state each tenant once per job.
	Recount, Counters indexDigests
	Damage            []string
}

// summaryPart adds one key range to a summary.
type summaryPart func(ctx context.Context, txn *primakv.Txn, s *keySummary) error

// verify waits until all generators have stopped, and compares the stored keys with their ledgers.
func (r *jobQueueRun) verify(ctx context.Context, result *Result) error {
	r.options.logProgress("verifying")
	var ownLedger, ledger indexDigests
	var residentSamples []residentVersion
	for index := range r.stripes {
		stripe := &r.stripes[index]
		ownLedger.merge(stripe.ledger)
		residentSamples = append(residentSamples, stripe.residentSamples[:min(stripe.rewriteCount, len(stripe.residentSamples))]...)
	}
	ledgers, err := exchange(ctx, r.client, r.options, "ledger", ownLedger)
	if err != nil {
		return err
	}
	isOwnKey := func(key []byte) bool { return bytes.HasPrefix(key, []byte(r.config.Prefix)) }
	if result.LocksLeft, err = countRemainingLocks(ctx, r.client, r.lockTimeout, isOwnKey); err != nil {
		return err
	}
	if err := r.damage.record(checkResidentKeys(ctx, r.client, residentSamples)); err != nil {
		return fmt.Errorf("read resident keys: %w", err)
	}
	ownSummary, err := r.summarizeKeys(ctx)
	if err != nil {
		return fmt.Errorf("read the job queue: %w", err)
	}
	summaries, err := exchange(ctx, r.client, r.options, "summary", ownSummary)
	if err != nil {
		return err
	}
	var total keySummary
	for index := range summaries {
		ledger.merge(ledgers[index])
		total.merge(summaries[index])
	}
	r.options.logProgress("counted %d ready, %d running, %d finished and %d dead jobs", total.Recount[jobqueue.Ready].Count,
		total.Recount[jobqueue.Running].Count, total.Recount[jobqueue.Finished].Count, total.Recount[jobqueue.Dead].Count)
	result.addViolations(total.findViolations(ledger)...)
	return nil
}

// summarizeKeys reads this generator's share of the keys. Nothing writes them any more, so the parts
// need no common snapshot.
func (r *jobQueueRun) summarizeKeys(ctx context.Context) (total keySummary, err error) {
	var mutex sync.Mutex
	parts := r.listSummaryParts()
	err = processShare(ctx, r.options, len(parts), func(ctx context.Context, index int) error {
		var partial keySummary
		err := r.client.View(ctx, func(txn *primakv.Txn) error {
			partial = keySummary{}
			return parts[index](ctx, txn, &partial)
		})
		mutex.Lock()
		defer mutex.Unlock()
		total.merge(partial)
		return r.damage.record(err)
	})
	total.Damage = r.damage.messages
	return total, err
}

func (r *jobQueueRun) listSummaryParts() (parts []summaryPart) {
	for idPrefix := range idPrefixCount {
		parts = append(parts, func(ctx context.Context, txn *primakv.Txn, s *keySummary) error {
			if err := visitItems(r.queue.ListJobs(ctx, txn, []byte{byte(idPrefix)}), s.addJob); err != nil {
				return err
			}
			return visitItems(r.queue.ListLeases(ctx, txn, []byte{byte(idPrefix)}), s.addLease)
		})
	}
	for state := jobqueue.Running; state <= jobqueue.Dead; state++ {
		for first := 0; first < jobqueue.SharedPartitionCount; first += partitionsPerSummaryPart {
			parts = append(parts, func(ctx context.Context, txn *primakv.Txn, s *keySummary) (err error) {
				for partition := first; partition < first+partitionsPerSummaryPart && err == nil; partition++ {
					err = visitItems(r.queue.ListIndex(ctx, txn, state, "", partition), s.addEntry)
				}
				return err
			})
		}
	}
	// A part takes tenants at a stride, so that the busiest ones are in different parts.
	stride := countBatches(len(r.tenantNames), tenantsPerSummaryPart)
	for first := range stride {
		parts = append(parts, func(ctx context.Context, txn *primakv.Txn, s *keySummary) (err error) {
			for tenant := first; tenant < len(r.tenantNames) && err == nil; tenant += stride {
				err = s.addTenant(ctx, txn, r.queue, r.tenantNames[tenant])
			}
			return err
		})
	}
	return parts
}

func visitItems[T jobqueue.Job | jobqueue.Lease | jobqueue.Entry](items iter.Seq2[T, error], visit func(T) error) error {
	for item, err := range items {
		if err == nil {
			err = visit(item)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *keySummary) addJob(job jobqueue.Job) error {
	s.Recount[job.State].add(xxh3.HashString(job.Tenant), 1)
	if job.State == jobqueue.Running {
		s.RunningJobs.add(fingerprintJob(job.ID, job.Tenant, uint64(job.Attempt+job.UncountedClaims)), 1)
	} else {
		s.Records.add(job.Entry(), 1)
	}
	return checkPayload(job)
}

func (s *keySummary) addLease(lease jobqueue.Lease) error {
	s.Leases.add(fingerprintJob(lease.JobID, lease.Tenant, uint64(lease.Attempt)), 1)
	s.Records.add(lease.Entry(), 1)
	return nil
}

func (s *keySummary) addEntry(entry jobqueue.Entry) error {
	s.Indexes.add(entry, 1)
	return nil
}

func (s *keySummary) addTenant(ctx context.Context, txn *primakv.Txn, queue *jobqueue.Queue, tenant string) error {
	counts, err := queue.GetCounts(ctx, txn, tenant)
	for state, count := range counts {
		s.Counters[state].add(xxh3.HashString(tenant), count)
	}
	for partition := 0; partition < queue.PartitionCount(tenant) && err == nil; partition++ {
		err = visitItems(queue.ListIndex(ctx, txn, jobqueue.Ready, tenant, partition), s.addEntry)
	}
	return err
}

func (s *keySummary) merge(other keySummary) {
	s.Indexes.merge(other.Indexes)
	s.Records.merge(other.Records)
	s.RunningJobs.merge(other.RunningJobs)
	s.Leases.merge(other.Leases)
	s.Recount.merge(other.Recount)
	s.Counters.merge(other.Counters)
	s.Damage = append(s.Damage, other.Damage...)
}

func (s *keySummary) findViolations(ledger indexDigests) []string {
	violations := s.Damage
	compare := func(state jobqueue.State, actualName string, actual digest, expectedName string, expected digest) {
		if actual != expected {
			violations = append(violations, fmt.Sprintf("%v jobs: %s (count %d, checksum %016x) differ from %s (count %d, checksum %016x)",
				state, actualName, actual.Count, actual.Sum, expectedName, expected.Count, expected.Sum))
		}
	}
	for state := jobqueue.Ready; state <= jobqueue.Dead; state++ {
		compare(state, "records", s.Records[state], "committed transactions", ledger[state])
		compare(state, "index entries", s.Indexes[state], "records", s.Records[state])
		compare(state, "counters", s.Counters[state], "a recount", s.Recount[state])
	}
	compare(jobqueue.Running, "leases", s.Leases, "job records", s.RunningJobs)
	return violations
}
