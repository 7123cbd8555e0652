package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/primakv/primakv"
	"github.com/primakv/primakv/internal/bench/claim"
)

// claimBatchSize is the number of keys per transaction with which PrimaKV is loaded and verified. A
// batch spans all shards, so claim.MaxBatchSize would leave only a few keys per request.
const claimBatchSize = 1024

var claimKindNames = [claim.ReadKeyCount]string{"job records", "queue heads", "counters"}

// claimRun is one generator of the claim workload. Nothing else may write its keys meanwhile.
type claimRun struct {
	options *Options
	client  *primakv.Client // nil for another store.
	store   claim.BatchStore
	execute func(w *worker, keys claim.Keys) (txnResult, error)
	tenants TenantSampler
	// batchSize is the most keys in a call of store.
	batchSize int
	stripes   [stripeCount]struct {
		mutex  sync.Mutex
		ledger claimLedger
	}
}

// claimLedger holds the claims of a run as a multiset of their tenants.
type claimLedger struct {
	Committed    digest
	UnknownCount int64 // The claims that may or may not have committed.
}

// claimSequences holds per key kind the multiset of tenants in which each appears as often as its
// stored sequences say.
type claimSequences [claim.ReadKeyCount]digest

// RunClaim runs the claim workload. It first loads the keys that are absent.
func RunClaim(ctx context.Context, client *primakv.Client, options Options) (Result, error) {
	run := &claimRun{options: &options, client: client, store: claimStore{client}, batchSize: claimBatchSize}
	run.execute = func(w *worker, keys claim.Keys) (txnResult, error) {
		return w.runTxn(client, func(txn *primakv.Txn) error { return applyClaim(w.ctx, txn, keys) })
	}
	return run.run(ctx)
}

// RunClaimOn is RunClaim for another store, with one generator and no abandoned commits.
func RunClaimOn(ctx context.Context, store claim.Store, options Options) (Result, error) {
	if options.GeneratorCount > 1 || options.Abandon > 0 {
		return Result{}, errors.New("several generators and abandoned commits need a PrimaKV cluster")
	}
	run := &claimRun{options: &options, store: store, batchSize: claim.MaxBatchSize}
	run.execute = func(w *worker, keys claim.Keys) (txnResult, error) {
		attemptCount, err := store.RunClaim(w.ctx, keys)
		return txnResult{err: err, isCommitted: err == nil, attemptCount: attemptCount}, nil
	}
	return run.run(ctx)
}

func (r *claimRun) run(ctx context.Context) (Result, error) {
	if err := r.options.normalize(); err != nil {
		return Result{}, err
	}
	r.tenants = NewTenantSampler(r.options.Distribution, r.options.Tenants)
	if err := joinRun(ctx, r.client, r.options, "claim"); err != nil {
		return Result{}, err
	}
	r.options.logProgress("loading the keys of %d tenants, unless present", r.options.Tenants)
	if err := r.processBatches(ctx, r.loadTenants); err != nil {
		return Result{}, fmt.Errorf("load keys: %w", err)
	}
	initial, err := r.readSequences(ctx)
	if err != nil {
		return Result{}, err
	}
	start, err := agreeOnStart(ctx, r.client, r.options)
	if err != nil {
		return Result{}, err
	}
	result, err := measure(ctx, r.client, r.options, "claim", start, r.step, newIntervalLogger(r.options, start))
	if err == nil {
		err = r.verify(ctx, initial, &result)
	}
	return result, err
}

func (r *claimRun) step(w *worker, _ time.Time) (sample, error) {
	tenant := r.tenants.DrawTenant(w.random)
	result, err := r.execute(w, claim.EncodeKeys(tenant, w.random.IntN(claim.JobsPerTenant)))
	stripe := &r.stripes[w.index%stripeCount]
	stripe.mutex.Lock()
	if result.isCommitted {
		stripe.ledger.Committed.add(hashUint64(uint64(tenant)), 1)
	} else if r.client == nil { // Only runTxn settles unknown outcomes.
		stripe.ledger.UnknownCount++
	}
	stripe.mutex.Unlock()
	return w.newSample(operationClaim, tenant, result), err
}

// processBatches calls process for this generator's share of the tenants, a range at a time.
func (r *claimRun) processBatches(ctx context.Context, process func(ctx context.Context, firstTenant, tenantCount int) error) error {
	tenantsPerBatch := r.batchSize / claim.KeysPerTenant
	return processShare(ctx, r.options, countBatches(r.options.Tenants, tenantsPerBatch), func(ctx context.Context, index int) error {
		firstTenant := index * tenantsPerBatch
		return process(ctx, firstTenant, min(tenantsPerBatch, r.options.Tenants-firstTenant))
	})
}

func (r *claimRun) loadTenants(ctx context.Context, firstTenant, tenantCount int) error {
	keys := make([][]byte, tenantCount)
	for offset := range keys {
		keys[offset] = claim.EncodeKeys(firstTenant+offset, 0)[claim.KindCounter]
	}
	counters, err := r.store.ReadBatch(ctx, keys)
	var entries []claim.Entry
	for offset, counter := range counters {
		if counter == nil {
			entries = append(entries, claim.GenerateEntries(firstTenant+offset)...)
		}
	}
	if err != nil || len(entries) == 0 {
		return err
	}
	return r.store.WriteBatch(ctx, entries)
}

// readSequences reads this generator's share of the tenants. No claim may be in flight.
func (r *claimRun) readSequences(ctx context.Context) (sequences claimSequences, err error) {
	var mutex sync.Mutex
	err = r.processBatches(ctx, func(ctx context.Context, firstTenant, tenantCount int) error {
		var keys [][]byte
		var tenants, kinds []int
		for tenant := firstTenant; tenant < firstTenant+tenantCount; tenant++ {
			for job := range claim.JobsPerTenant {
				for kind, key := range claim.EncodeKeys(tenant, job) {
					if kind < claim.ReadKeyCount && (job == 0 || !claim.IsPerTenant(kind)) {
						keys, tenants, kinds = append(keys, key), append(tenants, tenant), append(kinds, kind)
					}
				}
			}
		}
		values, err := r.store.ReadBatch(ctx, keys)
		mutex.Lock()
		defer mutex.Unlock()
		for index, value := range values {
			sequence, err := claim.DecodeSequence(kinds[index], value)
			if err != nil {
				return fmt.Errorf("key %q of tenant %d: %w", keys[index], tenants[index], err)
			}
			sequences[kinds[index]].add(hashUint64(uint64(tenants[index])), int64(sequence))
		}
		return err
	})
	return sequences, err
}

// verify checks that each tenant's sequences have risen by its number of committed claims.
func (r *claimRun) verify(ctx context.Context, initial claimSequences, result *Result) error {
	r.options.logProgress("verifying")
	stripes := make([]claimLedger, stripeCount)
	for index := range stripes {
		stripes[index] = r.stripes[index].ledger
	}
	ledgers, err := exchange(ctx, r.client, r.options, "ledger", sumClaimLedgers(stripes))
	if err == nil && r.client != nil {
		isClaimKey := func(key []byte) bool { return len(key) == claim.KeySize && key[0] == claim.KeyPrefix }
		result.LocksLeft, err = countRemainingLocks(ctx, r.client, lockCleanupTimeout, isClaimKey)
	}
	if err != nil {
		return err
	}
	increase, err := r.readSequences(ctx)
	if err != nil {
		return err
	}
	for kind := range increase {
		increase[kind].merge(digest{-initial[kind].Count, -initial[kind].Sum})
	}
	increases, err := exchange(ctx, r.client, r.options, "sequences", increase)
	if err == nil {
		result.addViolations(sumClaimLedgers(ledgers).findViolations(increases)...)
	}
	return err
}

func sumClaimLedgers(ledgers []claimLedger) (total claimLedger) {
	for _, ledger := range ledgers {
		total.Committed.merge(ledger.Committed)
		total.UnknownCount += ledger.UnknownCount
	}
	return total
}

func (l claimLedger) findViolations(increases []claimSequences) (violations []string) {
	for kind, name := range claimKindNames {
		var stored digest
		for _, increase := range increases {
			stored.merge(increase[kind])
		}
		excess := stored.Count - l.Committed.Count
		if excess < 0 || excess > l.UnknownCount {
			violations = append(violations, fmt.Sprintf("%s record %d claims, expected %d committed and at most %d of unknown outcome",
				name, stored.Count, l.Committed.Count, l.UnknownCount))
		} else if excess == 0 && stored != l.Committed {
			violations = append(violations, name+" record claims of other tenants than those that committed")
		}
	}
	return violations
}
