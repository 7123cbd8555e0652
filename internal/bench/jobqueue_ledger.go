package bench

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/primakv/primakv/jobqueue"
)

// maxDamageCount bounds the damaged keys that one generator reports.
const maxDamageCount = 10

// indexDigests holds per state a multiset of index entries.
//
// As a ledger, it gains the new entry and loses the old one of each committed transition. No entry
// of a job recurs, so the ledgers of all generators sum to the stored indexes only if each job's
// transitions form one unbroken chain. A lost write, a double claim or a completion under a revoked
// lease removes some entry twice.
type indexDigests [jobqueue.Dead + 1]digest

func (d *indexDigests) add(entry jobqueue.Entry, multiplicity int64) {
	if entry.State != 0 {
		d[entry.State].add(fingerprintJob(entry.JobID, entry.Tenant, uint64(entry.Time.UnixNano())), multiplicity)
	}
}

func (d *indexDigests) merge(other indexDigests) {
	for state := range d {
		d[state].merge(other[state])
	}
}

func fingerprintJob(id jobqueue.ID, tenant string, detail uint64) uint64 {
	return hashUint64(hashUint64(xxh3.Hash(id[:])+detail) ^ xxh3.HashString(tenant))
}

// recordTransition adds a committed change to the ledger. The caller holds the mutex.
func (l *jobQueueStripe) recordTransition(change transition) {
	l.ledger.add(change.from, -1)
	l.ledger.add(change.to, 1)
	if change.resident.version > 0 {
		l.residentSamples[l.rewriteCount%len(l.residentSamples)] = change.resident
		l.rewriteCount++
	}
}

func checkPayload(job jobqueue.Job) error {
	if !bytes.Equal(job.Payload, getPayload(job.ID)) {
		return fmt.Errorf("payload of job %v differs from the enqueued one: %w", job.ID, jobqueue.ErrCorrupt)
	}
	return nil
}

// isDamage reports whether err is a violation, as opposed to a failure to read or write.
func isDamage(err error) bool {
	return errors.Is(err, jobqueue.ErrCorrupt) || errors.Is(err, errResidentKeyDamaged)
}

// damageLog collects the violations that are visible in a single transaction.
type damageLog struct {
	mutex    sync.Mutex
	messages []string
}

// record keeps err if it is damage, and returns it otherwise.
func (l *damageLog) record(err error) error {
	if !isDamage(err) {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.messages) < maxDamageCount && !slices.Contains(l.messages, err.Error()) {
		l.messages = append(l.messages, err.Error())
	}
	return nil
}
